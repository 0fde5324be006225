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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of one table. Its offset is one {@link StreamPosition}: the worker commits the offsets of different source partitions
 * independently, so with one for each range a restart could repeat a truncation without the changes after it.
 *
 * <p>A restart would resolve {@code latest} to a later position, and the worker commits an offset only with a record. So a table without an offset
 * that starts there first sends a {@link StartRecord}, and delivers nothing until its offset is committed.
 *
 * <p>The offset of a delete is still the position before it, and lists its range as one whose next change lacks only its tombstone. So a restart
 * between the two records sends the tombstone, and does not repeat the delete if a transformation has dropped the tombstone.
 */
final class TableSource {
    private static final String POSITION_KEY = "position";
    private static final String RANGE_KEY = "range";
    private static final String CURSOR_KEY = "cursor";
    private static final String PENDING_TOMBSTONES_KEY = "pending_tombstones";
    private static final long OFFSET_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final Logger LOGGER = LoggerFactory.getLogger(TableSource.class);

    private final ChangeStream stream;
    private final SourceConfiguration configuration;
    private final OffsetStorageReader storedOffsets;
    private final Map<String, String> sourcePartition;
    private final String tableName;
    private final String topic;

    /** The ranges whose next change is a delete or expiry that has been sent, without its tombstone. */
    private final Set<String> pendingTombstoneRanges = new TreeSet<>();

    private KeyLayout keyLayout = new KeyLayout();
    private @Nullable StartRecord startRecord;
    private boolean isStartRecordPolled;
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
        this.tableName = tableName;
        sourcePartition = createSourcePartition(tableName);
        topic = configuration.getTopic(tableName);
        if (tryStartAtStoredOffset()) {
            return;
        }
        if (configuration.startsAtEarliest()) {
            startConsumer(stream.readEarliestPosition());
        } else {
            startRecord = createStartRecord(stream.readLatestPosition());
        }
    }

    static Map<String, String> createSourcePartition(String tableName) {
        return Map.of("table", tableName);
    }

    void pollRecords(Duration timeout, List<SourceRecord> records) throws InterruptedException {
        if (startRecord != null && !isStartRecordPolled) {
            records.add(startRecord);
            isStartRecordPolled = true;
        } else if (startRecord != null && !startRecord.wasOffsetRead()) {
            throw new ConnectException("A transformation or errors.tolerance has dropped the start record of "
                    + tableName + ", so a restart at latest would skip changes. Exempt the topic "
                    + configuration.getStartTopic() + " from that transformation with a TopicNameMatches predicate");
        } else if (consumer != null) {
            pollChanges(consumer, timeout, records);
        } else if (System.nanoTime() - nextOffsetCheckNanos >= 0) {
            tryStartAtStoredOffset();
            nextOffsetCheckNanos = System.nanoTime() + OFFSET_CHECK_INTERVAL_NANOS;
        } else {
            TimeUnit.NANOSECONDS.sleep(timeout.toNanos());
        }
    }

    /** The record has no value unless it must pass transformations, which expect the fields of a change. A compacted topic needs its key. */
    private StartRecord createStartRecord(StreamPosition position) {
        var converter = new RecordConverter(stream.readLayout());
        keyLayout.registerSchema(converter.getKeySchema());
        Map<String, String> offset = keyLayout.createOffset(Map.of(POSITION_KEY, position.formatText()));
        if (!configuration.hasTransformations()) {
            return new StartRecord(new SourceRecord(
                    sourcePartition,
                    offset,
                    configuration.getStartTopic(),
                    Schema.STRING_SCHEMA,
                    tableName,
                    null,
                    null));
        }
        return new StartRecord(new SourceRecord(
                sourcePartition,
                offset,
                configuration.getStartTopic(),
                converter.getKeySchema(),
                new Struct(converter.getKeySchema()),
                converter.getValueSchema(),
                converter.createStartValue()));
    }

    private boolean tryStartAtStoredOffset() {
        Map<String, Object> storedOffset = storedOffsets.offset(sourcePartition);
        if (storedOffset != null) {
            keyLayout = KeyLayout.parseOffset(storedOffset);
            if (keyLayout.isEmpty()) {
                keyLayout.registerSchema(new RecordConverter(stream.readLayout()).getKeySchema());
                LOGGER.warn(
                        "The offset of {} has no key layout, so record keys get the current names and fields. They differ from"
                                + " the keys in topic {} if a key column or its user type was altered since the last record",
                        tableName,
                        topic);
            }
            if (storedOffset.get(PENDING_TOMBSTONES_KEY) instanceof String ranges) {
                pendingTombstoneRanges.addAll(List.of(ranges.split(",", -1)));
            }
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
        Map<String, String> previousOffset = Map.of(POSITION_KEY, positionText);
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (converter == null || !converter.getLayout().equals(change.getLayout())) {
                converter = new RecordConverter(change.getLayout());
                keyLayout.registerSchema(converter.getKeySchema());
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
            Struct key = converter.convertRecordKey(change, keyLayout);
            Schema keySchema = key == null ? converter.getKeySchema() : key.schema();
            String range = String.valueOf(change.getRangeIndex());
            boolean hasTombstone = configuration.sendsTombstones() && change.hasOldRow() && !change.hasNewRow();
            if (!pendingTombstoneRanges.remove(range)) {
                if (hasTombstone) {
                    pendingTombstoneRanges.add(range);
                }
                records.add(createRecord(
                        change,
                        hasTombstone ? previousOffset : offset,
                        keySchema,
                        key,
                        converter.convertValue(change)));
                pendingTombstoneRanges.remove(range);
            }
            if (hasTombstone) {
                records.add(createRecord(change, offset, keySchema, key, null));
            }
            previousOffset = offset;
        }
    }

    private SourceRecord createRecord(
            Change change,
            Map<String, String> position,
            Schema keySchema,
            @Nullable Struct key,
            @Nullable Struct value) {
        Map<String, String> offset = keyLayout.createOffset(position);
        if (!pendingTombstoneRanges.isEmpty()) {
            offset.put(PENDING_TOMBSTONES_KEY, String.join(",", pendingTombstoneRanges));
        }
        var record = new SourceRecord(
                sourcePartition, offset, topic, keySchema, key, value == null ? null : value.schema(), value);
        record.headers().addLong(RecordConverter.GENERATION, change.getGeneration());
        return record;
    }
}
