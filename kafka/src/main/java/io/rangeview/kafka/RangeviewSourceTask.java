package io.rangeview.kafka;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import io.rangeview.client.stream.ConnectionFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Reads its tables in turn. It outwaits any outage of the cluster, and fails if a cursor has expired or a request or the login is refused. */
public final class RangeviewSourceTask extends SourceTask {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
    private static final long RECONNECTION_DELAY_MILLIS = 1000;

    private final List<TableSource> sources = new ArrayList<>();
    private @Nullable SourceConfiguration configuration;
    private @Nullable CqlSession session;
    private boolean wasLastPollEmpty;

    @Override
    public String version() {
        return RangeviewSourceConnector.readVersion();
    }

    /** It does not connect, because the worker retries only {@link #poll}. */
    @Override
    public void start(Map<String, String> properties) {
        configuration = new SourceConfiguration(properties);
    }

    @Override
    public @Nullable List<SourceRecord> poll() throws InterruptedException {
        try {
            openSources(requireNonNull(configuration));
        } catch (DriverException failure) {
            if (ConnectionFailures.isPermanent(failure)) {
                throw failure;
            }
            Thread.sleep(RECONNECTION_DELAY_MILLIS);
            throw new RetriableException(failure);
        }
        Duration timeout = wasLastPollEmpty ? POLL_TIMEOUT.dividedBy(sources.size()) : Duration.ZERO;
        List<SourceRecord> records = new ArrayList<>();
        for (TableSource source : sources) {
            source.pollRecords(timeout, records);
        }
        wasLastPollEmpty = records.isEmpty();
        return wasLastPollEmpty ? null : records;
    }

    @Override
    public void stop() {
        if (session != null) {
            session.close();
        }
    }

    private void openSources(SourceConfiguration settings) {
        if (session == null) {
            session = settings.openSession();
        }
        List<String> tableNames = settings.listTableNames();
        while (sources.size() < tableNames.size()) {
            sources.add(
                    new TableSource(session, tableNames.get(sources.size()), settings, context.offsetStorageReader()));
        }
    }
}
