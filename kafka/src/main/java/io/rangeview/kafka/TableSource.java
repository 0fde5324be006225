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
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * The records of one table. Its offset is one {@link StreamPosition}: the worker commits the offsets of different source partitions
 * independently, so with one for each range a restart could repeat a truncation without the changes after it.
 */
final class TableSource {
    private static final String POSITION_KEY = "position";

    private final Map<String, String> sourcePartition;
    private final String topic;
    private final ChangeConsumer consumer;
    private Map<String, String> offset;

    TableSource(
            CqlSession session,
            String tableName,
            SourceConfiguration configuration,
            OffsetStorageReader storedOffsets) {
        int dotIndex = tableName.indexOf('.');
        ChangeStream stream = new ChangeStream(
                session,
                tableName.substring(0, dotIndex),
                tableName.substring(dotIndex + 1),
                configuration.getColumnNames());
        sourcePartition = Map.of("table", tableName);
        topic = configuration.getTopic(tableName);
        Map<String, Object> storedOffset = storedOffsets.offset(sourcePartition);
        StreamPosition position;
        if (storedOffset != null) {
            position = StreamPosition.parseText(String.valueOf(storedOffset.get(POSITION_KEY)));
        } else {
            position = configuration.startsAtEarliest() ? stream.readEarliestPosition() : stream.readLatestPosition();
        }
        consumer = stream.createConsumer(position, ChronoUnit.FOREVER.getDuration());
        offset = Map.of(POSITION_KEY, position.formatText());
    }

    /** Only the last record of a page has the position after it. So a restart within a page repeats that page. */
    void pollRecords(Duration timeout, List<SourceRecord> records) throws InterruptedException {
        List<Change> changes = consumer.pollChanges(timeout);
        RecordConverter converter = null;
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (converter == null || !converter.getLayout().equals(change.getLayout())) {
                converter = new RecordConverter(change.getLayout());
            }
            if (index == changes.size() - 1) {
                offset = Map.of(POSITION_KEY, consumer.getPosition().formatText());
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
