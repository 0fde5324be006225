package io.rangeview.backup;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.StreamStarts;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A batch or a delete of many rows that precedes a truncation needs the old table to record its changes, so a release must wait for it. */
public final class TruncationBarrier {
    private TruncationBarrier() {}

    /**
     * Completes once every range has recorded the truncations of {@code retainedTables} in their change streams. A range serves no read of a
     * stream before that.
     */
    public static CompletableFuture<?> awaitTruncations(Database database, List<Table> retainedTables) {
        Set<String> streamIdTexts = retainedTables.stream()
                .map(table -> table.options().get(ChangeStreams.ID_OPTION))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        ClusterMetadata metadata = database.getMetadata();
        Schema schema = metadata.schema();
        CompletableFuture<?> reads = CompletableFuture.completedFuture(true);
        for (Table table : schema.tables()) {
            int streamId = ChangeStreams.getStreamId(schema, table);
            if (streamId != ChangeStreams.NO_STREAM && streamIdTexts.contains(String.valueOf(streamId))) {
                reads = reads.thenCompose(_ -> new StreamStarts(metadata, streamId)
                        .readStarts(
                                ChangeCursor.LATEST_INDEX,
                                cursor -> database.readChanges(
                                        new ChangeRequest(table.id(), schema.version(), cursor, List.of(), 0))));
            }
        }
        return reads;
    }
}
