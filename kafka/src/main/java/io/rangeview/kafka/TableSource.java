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
    private static final String RANGE_KEY = "range";
    private static final String CURSOR_KEY = "cursor";
    private static final long OFFSET_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ChangeStream stream;
    private final SourceConfiguration configuration;
    private final OffsetStorageReader storedOffsets;
    private final Map<String, String> sourcePartition;
    private final String topic;
    private @Nullable SourceRecord startRecord;
    private long nextOffsetCheckNanos = System.nanoTime();

    /** Null while the table waits for the commit of its start position. */
    private @Nullable ChangeConsumer consumer;

    /** The position before the current page. */
    private String positionText = "";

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
        this.configuration = configuration;
        sourcePartition = createSourcePartition(tableName);
        topic = configuration.getTopic(tableName);
        if (!tryStartAtStoredOffset()) {
            StreamPosition position =
                    configuration.startsAtEarliest() ? stream.readEarliestPosition() : stream.readLatestPosition();
            startRecord = new SourceRecord(
                    sourcePartition,
                    Map.of(POSITION_KEY, position.formatText()),
                    configuration.getStartTopic(),
                    null,
                    null);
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
            startConsumer(parseOffset(storedOffset));
        }
        return storedOffset != null;
    }

    private void startConsumer(StreamPosition position) {
        consumer = stream.createConsumer(position, ChronoUnit.FOREVER.getDuration(), configuration::openSession);
        positionText = position.formatText();
    }

    private static StreamPosition parseOffset(Map<String, Object> offset) {
        StreamPosition position = StreamPosition.parseText(String.valueOf(offset.get(POSITION_KEY)));
        return offset.containsKey(CURSOR_KEY)
                ? position.withCursor(
                        Integer.parseInt(String.valueOf(offset.get(RANGE_KEY))), String.valueOf(offset.get(CURSOR_KEY)))
                : position;
    }

    /**
     * Each record has the position after itself, because the worker stores no offset of a record that a transformation drops. A page is of one range, so
     * all but its last record share the text of the position before it, and add their cursor.
     */
    private void pollChanges(ChangeConsumer consumer, Duration timeout, List<SourceRecord> records)
            throws InterruptedException {
        List<Change> changes = consumer.pollChanges(timeout);
        RecordConverter converter = null;
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (converter == null || !converter.getLayout().equals(change.getLayout())) {
                converter = new RecordConverter(change.getLayout());
            }
            Map<String, String> offset;
            if (index == changes.size() - 1) {
                positionText = consumer.getPosition().formatText();
                offset = Map.of(POSITION_KEY, positionText);
            } else {
                offset = Map.of(
                        POSITION_KEY,
                        positionText,
                        RANGE_KEY,
                        String.valueOf(change.getRangeIndex()),
                        CURSOR_KEY,
                        change.getCursor());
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
