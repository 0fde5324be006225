package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.schema.RangeLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The first cursors of the change stream {@code streamId}, one for each range. */
public record StreamStarts(ClusterMetadata metadata, int streamId) {
    private static final int MAX_PARALLEL_READS = 16;

    public ChangeCursor createCursor(int range, long index) {
        RangeLayout layout = metadata.getLayout();
        return new ChangeCursor(
                metadata.identity().clusterId().hashCode(),
                streamId,
                layout.getFirstToken(range),
                layout.getLastToken(range),
                0,
                index,
                0,
                0);
    }

    /** Passes each range's cursor at {@code startIndex} to {@code reader}, and returns the results in the order of the ranges. */
    public CompletableFuture<List<ReadResult>> readStarts(
            long startIndex, Function<ChangeCursor, CompletableFuture<ReadResult>> reader) {
        return readRemainingStarts(startIndex, reader, new ArrayList<>());
    }

    private CompletableFuture<List<ReadResult>> readRemainingStarts(
            long startIndex, Function<ChangeCursor, CompletableFuture<ReadResult>> reader, List<ReadResult> results) {
        int endRange = Math.min(metadata.getLayout().rangeCount(), results.size() + MAX_PARALLEL_READS);
        List<CompletableFuture<ReadResult>> reads = IntStream.range(results.size(), endRange)
                .mapToObj(range -> reader.apply(createCursor(range, startIndex)))
                .toList();
        if (reads.isEmpty()) {
            return CompletableFuture.completedFuture(results);
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    reads.forEach(read -> results.add(read.resultNow()));
                    return readRemainingStarts(startIndex, reader, results);
                });
    }
}
