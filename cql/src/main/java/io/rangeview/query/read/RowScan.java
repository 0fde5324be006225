package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.ViewDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One scan of key ranges into a {@link RowOutput}, through a {@link RowProcessor} if the statement needs one. */
final class RowScan {
    private final RangeScanner.Source source;
    private final RowOutput output;
    private final @Nullable RowProcessor processor;

    RowScan(RangeScanner.Source source, PartitionProgress progress, RowOutput output) {
        CompiledSelect select = source.select();
        this.source = source;
        this.output = output;
        this.processor = select.keepsEveryRow
                ? null
                : new RowProcessor(select, source.execution().scope(), progress, output);
    }

    /** Scans from {@code start}, or from the first key. The result is the position of the unread keys, if any. */
    CompletableFuture<Optional<ScanPosition>> scanRanges(List<KeyRange> ranges, @Nullable ScanPosition start) {
        return scanRanges(ranges, start, null);
    }

    /** With {@code batch}, the first candidates from {@code start} on, it reads only the rows that an index names. */
    CompletableFuture<Optional<ScanPosition>> scanRanges(
            List<KeyRange> ranges, @Nullable ScanPosition start, IndexScanner.@Nullable Batch batch) {
        CompiledSelect select = source.select();
        ScanMemory memory = new ScanMemory(source.execution().resultMemory());
        ViewDefinition view = select.table.view();
        memory.addKeyRanges(batch == null ? ranges : List.of(), view == null ? 1 : view.bucketCount());
        if (processor != null) {
            memory.addFilterBytes(processor.getFilterBytes());
        }
        try {
            return startScan(ranges, start, batch, memory).whenComplete((_, _) -> memory.releaseBytes());
        } catch (RuntimeException failure) {
            memory.releaseBytes();
            throw failure;
        }
    }

    private CompletableFuture<Optional<ScanPosition>> startScan(
            List<KeyRange> ranges,
            @Nullable ScanPosition start,
            IndexScanner.@Nullable Batch batch,
            ScanMemory memory) {
        CompiledSelect select = source.select();
        RowSink sink = processor == null
                ? new CopyingSink(select.layout, output)
                : new ProcessingSink(select, processor, output, memory);
        CompletableFuture<Optional<ScanPosition>> scan;
        if (ranges.isEmpty()) {
            scan = CompletableFuture.completedFuture(Optional.empty());
        } else if (batch != null && sink instanceof ProcessingSink filteringSink) {
            scan = new IndexScanner(source, batch.lookup(), ranges, filteringSink, memory)
                    .scanFrom(batch.keys(), batch.candidates());
        } else {
            scan = new RangeScanner(source, ranges, sink)
                    .scanFrom(start == null ? new ScanPosition(0, ranges.getFirst()) : start);
        }
        return processor == null
                ? scan
                : scan.thenApply(end -> {
                    Objects.requireNonNull(processor).finishRows();
                    return end;
                });
    }

    PartitionProgress getPartitionProgress() {
        return processor == null ? PartitionProgress.NONE : processor.getPartitionProgress();
    }
}
