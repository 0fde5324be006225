package io.rangeview.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.util.ConnectorUtils;

/** Copies the change streams of tables to one topic each. One task reads a whole table, because a truncation orders all its ranges. */
public final class RangeviewSourceConnector extends SourceConnector {
    private Map<String, String> properties = Map.of();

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
            configurations.add(taskProperties);
        }
        return configurations;
    }

    @Override
    public void stop() {}
}
