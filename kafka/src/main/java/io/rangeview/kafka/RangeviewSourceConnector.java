package io.rangeview.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.util.ConnectorUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the change streams of tables to one topic each. One task reads a whole table, because a truncation orders all its ranges. */
public final class RangeviewSourceConnector extends SourceConnector {
    /** A task ignores this setting. The worker restarts the tasks only if their settings change. */
    private static final String RESTART_COUNT = "rangeview.internal.restart.count";

    private static final long FIRST_RESTART_DELAY_SECONDS = 2;

    /** The doubling delays then exceed the default {@code offset.flush.interval.ms}. */
    private static final int MAX_RESTART_COUNT = 5;

    private static final Logger LOGGER = LoggerFactory.getLogger(RangeviewSourceConnector.class);

    private final AtomicInteger restartCount = new AtomicInteger();
    private Map<String, String> properties = Map.of();
    private @Nullable Thread commitThread;

    static String readVersion() {
        return Objects.requireNonNullElse(
                RangeviewSourceConnector.class.getPackage().getImplementationVersion(), "unknown");
    }

    @Override
    public String version() {
        return readVersion();
    }

    @Override
    public ConfigDef config() {
        return SourceConfiguration.createDefinition();
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public void start(Map<String, String> newProperties) {
        properties = new HashMap<>(newProperties);
        var configuration = new SourceConfiguration(properties);
        restartCount.set(0);
        if (!configuration.startsAtEarliest()) {
            commitThread =
                    new Thread(() -> commitStartPositions(configuration.listTableNames()), "rangeview-start-positions");
            commitThread.setDaemon(true);
            commitThread.start();
        }
    }

    @Override
    public Class<? extends Task> taskClass() {
        return RangeviewSourceTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        List<String> tableNames = new SourceConfiguration(properties).listTableNames();
        List<Map<String, String>> configurations = new ArrayList<>();
        for (List<String> group :
                ConnectorUtils.groupPartitions(tableNames, Math.min(maxTaskCount, tableNames.size()))) {
            Map<String, String> taskProperties = new HashMap<>(properties);
            taskProperties.put(SourceConfiguration.TABLES, String.join(",", group));
            taskProperties.put(RESTART_COUNT, restartCount.toString());
            configurations.add(taskProperties);
        }
        return configurations;
    }

    @Override
    public void stop() {
        if (commitThread != null) {
            commitThread.interrupt();
        }
    }

    /**
     * Restarts the tasks until each table has an offset. Without exactly-once support, a worker commits offsets only once in {@code
     * offset.flush.interval.ms} and when a task stops, and a {@link TableSource} that starts at {@code latest} waits for that.
     */
    private void commitStartPositions(List<String> tableNames) {
        try {
            while (restartCount.get() < MAX_RESTART_COUNT) {
                TimeUnit.SECONDS.sleep(FIRST_RESTART_DELAY_SECONDS << restartCount.get());
                if (tableNames.stream().allMatch(this::hasStoredOffset)) {
                    return;
                }
                restartCount.incrementAndGet();
                context().requestTaskReconfiguration();
            }
            LOGGER.warn(
                    "A table of {} may still wait for the commit of its start position. No transformation may drop the records of topic {}",
                    tableNames,
                    new SourceConfiguration(properties).getStartTopic());
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        } catch (ConnectException failure) {
            LOGGER.warn(
                    "Cannot read the offsets of {}, so new tables start at the worker's next commit",
                    tableNames,
                    failure);
        }
    }

    private boolean hasStoredOffset(String tableName) {
        return context().offsetStorageReader().offset(TableSource.createSourcePartition(tableName)) != null;
    }
}
