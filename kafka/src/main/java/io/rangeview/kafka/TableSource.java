package io.rangeview.kafka;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeConsumer;
import io.rangeview.client.stream.ChangeStream;
import io.rangeview.client.stream.StreamPosition;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The records of one table. Its offset is one {@link StreamPosition}: the worker commits the offsets of different source partitions
 * independently, so with one for each range a restart could repeat a truncation without the changes after it.
 *
 * <p>The worker commits an offset only with a record, so a table without one first sends an empty record with its start position. A restart would
 * resolve {@code latest} to a later position, so such a table delivers nothing until that offset is committed.
 */
final class TableSource {
    private static final String POSITION_KEY = "position";
    private static final long OFFSET_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ChangeStream stream;
    private final OffsetStorageReader storedOffsets;
    private final Map<String, String> sourcePartition;
    private final String topic;
    private @Nullable SourceRecord startRecord;
    private long nextOffsetCheckNanos = System.nanoTime();

    /** Null while the table waits for the commit of its start position. */
    private @Nullable ChangeConsumer consumer;

    private Map<String, String> offset = Map.of();

    TableSource(
            CqlSession session,
            String tableName,
            SourceConfiguration configuration,
            OffsetStorageReader storedOffsets) {
        int dotIndex = tableName.indexOf('.');
        stream = new ChangeStream(
                session,
                tableName.substring(0, dotIndex),
                tableName.substring(dotIndex + 1),
                configuration.getColumnNames());
        this.storedOffsets = storedOffsets;
        sourcePartition = createSourcePartition(tableName);
        topic = configuration.getTopic(tableName);
        if (!tryStartAtStoredOffset()) {
            StreamPosition position =
                    configuration.startsAtEarliest() ? stream.readEarliestPosition() : stream.readLatestPosition();
            startRecord = new SourceRecord(
                    sourcePartition, createOffset(position), configuration.getStartTopic(), null, null);
            if (configuration.startsAtEarliest()) {
                startConsumer(position);
            }
        }
    }

    static Map<String, String> createSourcePartition(String tableName) {
        return Map.of("table", tableName);
    }

    void pollRecords(Duration timeout, List<SourceRecord> records) throws InterruptedException {
        if (startRecord != null) {
            records.add(startRecord);
            startRecord = null;
        } else if (consumer != null) {
            pollChanges(consumer, timeout, records);
        } else if (System.nanoTime() - nextOffsetCheckNanos >= 0) {
            tryStartAtStoredOffset();
            nextOffsetCheckNanos = System.nanoTime() + OFFSET_CHECK_INTERVAL_NANOS;
        } else {
            TimeUnit.NANOSECONDS.sleep(timeout.toNanos());
        }
    }

    private boolean tryStartAtStoredOffset() {
        Map<String, Object> storedOffset = storedOffsets.offset(sourcePartition);
        if (storedOffset != null) {
            startConsumer(StreamPosition.parseText(String.valueOf(storedOffset.get(POSITION_KEY))));
        }
        return storedOffset != null;
    }

    private void startConsumer(StreamPosition position) {
        consumer = stream.createConsumer(position, ChronoUnit.FOREVER.getDuration());
        offset = createOffset(position);
    }

    private static Map<String, String> createOffset(StreamPosition position) {
        return Map.of(POSITION_KEY, position.formatText());
    }

    /** Only the last record of a page has the position after it. So a restart within a page repeats that page. */
    private void pollChanges(ChangeConsumer consumer, Duration timeout, List<SourceRecord> records)
            throws InterruptedException {
        List<Change> changes = consumer.pollChanges(timeout);
        RecordConverter converter = null;
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (converter == null || !converter.getLayout().equals(change.getLayout())) {
                converter = new RecordConverter(change.getLayout());
            }
            if (index == changes.size() - 1) {
                offset = createOffset(consumer.getPosition());
            }
            records.add(new SourceRecord(
                    sourcePartition,
                    offset,
                    topic,
                    converter.getKeySchema(),
                    converter.convertKey(change),
                    converter.getValueSchema(),
                    converter.convertValue(change)));
        }
    }
}
