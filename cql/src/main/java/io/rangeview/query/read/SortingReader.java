package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code ORDER BY} over several partitions: it reads the first rows of each and sorts them in memory. As in
 * Cassandra, the result cannot be paged, so it must fit in one page.
 */
final class SortingReader implements RowOutput {
    /** The estimated heap that a decoded value takes besides its bytes. */
    private static final int VALUE_OVERHEAD_BYTES = 32;

    private final CompiledSelect select;
    private final PageBuilder page;
    private final RangeScanner.Source source;
    private final int pageSize;

    /** At most one more than the page size, which is enough to detect a result that does not fit. */
    private final long rowLimit;

    private final List<List<byte @Nullable []>> rows = new ArrayList<>();
    private final List<RefusedScan> refusedScans = new ArrayList<>(0);
    private int partitionRowCount;

    private record RefusedScan(List<KeyRange> ranges, List<List<byte @Nullable []>> rows, Throwable failure) {}

    SortingReader(CompiledSelect select, PageAttempt attempt, PageSnapshots snapshots) {
        Execution execution = attempt.execution();
        long statementLimit = select.limit.evaluateLimit(execution.scope());
        this.select = select;
        this.pageSize = execution.options().pageSize();
        this.rowLimit = pageSize > 0 ? Math.min(statementLimit, pageSize + 1L) : statementLimit;
        this.page = new PageBuilder(select, execution, rowLimit, false);
        this.source = new RangeScanner.Source(select, attempt, snapshots);
    }

    CompletableFuture<QueryResult> readPartitions(List<List<KeyRange>> partitions) {
        ScanMemory keyMemory = new ScanMemory(source.execution().resultMemory());
        // The scan of each partition counts its keys too.
        partitions.stream().skip(1).forEach(ranges -> keyMemory.addKeyRanges(ranges, 1));
        CompletableFuture<?> lastScan = CompletableFuture.completedFuture(null);
        for (List<KeyRange> ranges : partitions) {
            lastScan = lastScan.thenCompose(
                    _ -> scanPartition(ranges).exceptionallyCompose(failure -> deferRefusal(ranges, failure)));
        }
        Executor executor = select.getRowExecutor(source.execution());

        return lastScan.thenCompose(_ -> rescanRefusedPartitions())
                .thenApplyAsync(_ -> buildResult(), executor)
                .whenComplete((_, _) -> {
                    page.releaseMemory();
                    keyMemory.releaseBytes();
                });
    }

    private CompletableFuture<Optional<ScanPosition>> scanPartition(List<KeyRange> ranges) {
        partitionRowCount = 0;
        return new RowScan(source, PartitionProgress.NONE, this).scanRanges(ranges, null);
    }

    /** A view refuses a scan at a row with an oversized key, which may prove to sort after the whole result. */
    private CompletableFuture<Optional<ScanPosition>> deferRefusal(List<KeyRange> ranges, Throwable failure) {
        if (select.baseTable == null || !Failures.hasKind(failure, RequestException.Kind.INVALID)) {
            return CompletableFuture.failedFuture(failure);
        }
        List<List<byte @Nullable []>> partitionRows = rows.subList(rows.size() - partitionRowCount, rows.size());
        refusedScans.add(new RefusedScan(ranges, List.copyOf(partitionRows), failure));
        partitionRows.clear();

        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Repeats each refused scan up to the clustering values of the last row that the result can have. */
    private CompletableFuture<?> rescanRefusedPartitions() {
        CompletableFuture<?> lastScan = CompletableFuture.completedFuture(null);
        if (refusedScans.isEmpty()) {
            return lastScan;
        }
        List<List<byte @Nullable []>> knownRows = new ArrayList<>(rows);
        refusedScans.forEach(scan -> knownRows.addAll(scan.rows()));
        if (knownRows.size() < rowLimit) {
            return CompletableFuture.failedFuture(refusedScans.getFirst().failure());
        }

        knownRows.sort(this::compareRows);
        List<byte @Nullable []> lastRow = knownRows.get((int) rowLimit - 1);
        List<byte[]> clustering =
                RowKeyLayout.getValues(lastRow, select.sortPrefixIndexes, select.table.clusteringKey());
        for (RefusedScan scan : refusedScans) {
            lastScan = lastScan.thenCompose(_ -> scanPartition(truncateRanges(scan.ranges(), clustering)));
        }
        return lastScan.thenRun(() -> {
            // Rows may have been deleted between the two scans.
            if (rows.stream().filter(row -> compareRows(row, lastRow) <= 0).count() < rowLimit) {
                throw new CompletionException(
                        Failures.getCause(refusedScans.getFirst().failure()));
            }
        });
    }

    private List<KeyRange> truncateRanges(List<KeyRange> ranges, List<byte[]> lastClustering) {
        byte[] partitionPrefix = RowKeys.getPartitionPrefix(ranges.getFirst().start());
        KeyRange lastKeys = KeyRange.ofPrefix(RowKeys.encodeRowKey(select.table, partitionPrefix, lastClustering));

        return ranges.stream()
                .map(keys -> keys.intersect(
                        select.order.isReversed() ? keys.withStart(lastKeys.start()) : keys.withEnd(lastKeys.end())))
                .filter(keys -> !keys.isEmpty())
                .toList();
    }

    @Override
    public void addRow(List<byte @Nullable []> row) {
        long byteCount = 0;
        for (byte[] value : row) {
            byteCount += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        }
        page.addBytes(byteCount);
        rows.add(row);
        partitionRowCount++;
    }

    @Override
    public void addWarnings(List<String> warnings) {
        page.addWarnings(warnings);
    }

    @Override
    public long getRemainingRowCount() {
        return rowLimit - partitionRowCount;
    }

    private QueryResult buildResult() {
        int rowCount = (int) Math.min(rows.size(), rowLimit);
        if (pageSize > 0 && rowCount > pageSize) {
            throw createInvalid("cannot page a query with ORDER BY and IN on the partition key; add a"
                    + " LIMIT of at most the page size, " + pageSize + ", or turn paging off");
        }
        rows.sort(this::compareRows);
        rows.subList(0, rowCount).forEach(page::addRow);
        return page.buildResult(null);
    }

    /** The null clustering values of a partition that has only static values come first in storage order. */
    private int compareRows(List<byte @Nullable []> left, List<byte @Nullable []> right) {
        for (int index = 0; index < select.sortIndexes.length; index++) {
            Column column = select.order.columns().get(index);
            byte[] leftValue = RowKeyLayout.toKeyValue(column, left.get(select.sortIndexes[index]));
            byte[] rightValue = RowKeyLayout.toKeyValue(column, right.get(select.sortIndexes[index]));
            int storageOrder = leftValue == null || rightValue == null
                    ? Boolean.compare(leftValue != null, rightValue != null)
                    : Integer.signum(column.compareValues(leftValue, rightValue)) * (column.isDescending() ? -1 : 1);
            if (storageOrder != 0) {
                return select.order.isReversed() ? -storageOrder : storageOrder;
            }
        }
        return 0;
    }
}
