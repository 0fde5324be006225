package io.rangeview.kafka;

import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** The record whose offset is the start position of a table. It keeps its topic, so that no transformation routes it to the consumers of changes. */
final class StartRecord extends SourceRecord {
    private volatile boolean wasOffsetRead;

    StartRecord(SourceRecord record) {
        super(
                record.sourcePartition(),
                record.sourceOffset(),
                record.topic(),
                record.kafkaPartition(),
                record.keySchema(),
                record.key(),
                record.valueSchema(),
                record.value(),
                record.timestamp(),
                record.headers());
    }

    /**
     * The worker reads the offset of each record that it sends before it polls again, and that of no record that it drops. With exactly-once
     * support it reports a dropped record only after it has sent another.
     */
    boolean wasOffsetRead() {
        return wasOffsetRead;
    }

    @Override
    public Map<String, ?> sourceOffset() {
        wasOffsetRead = true;
        return super.sourceOffset();
    }

    /** Transformations create their results with this method. */
    @Override
    public SourceRecord newRecord(
            @Nullable String ignoredTopic,
            @Nullable Integer ignoredPartition,
            @Nullable Schema keySchema,
            @Nullable Object key,
            @Nullable Schema valueSchema,
            @Nullable Object value,
            @Nullable Long timestamp,
            @Nullable Iterable<Header> headers) {
        return new StartRecord(new SourceRecord(
                sourcePartition(),
                super.sourceOffset(),
                topic(),
                null,
                keySchema,
                key,
                valueSchema,
                value,
                timestamp,
                headers));
    }
}
