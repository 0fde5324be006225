package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole table as parallel token ranges, and the manifests of only those ranges that the client's share owns. A
 * failed page is requested again. A null view means the base table.
 */
final class TableScanner {
    private static final int SPLIT_BITS = 10;
    private static final int SPLIT_COUNT = 1 << SPLIT_BITS;
    private static final int THREAD_COUNT = 32;
    private static final int PAGE_SIZE_WITH_MANIFEST = 250;
    private static final int PAGE_SIZE_WITHOUT_MANIFEST = 2_000;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

    private final ShipmentClient client;
    private final ClientShare share;
    private final PreparedStatement scan;
    private final PreparedStatement smallColumnScan;
    private final String description;
    private final int pageSize;

    TableScanner(ShipmentClient client, ShipmentSchema schema, @Nullable ShipmentView view, ClientShare share) {
        this.client = client;
        this.share = share;
        this.scan = client.prepareStatement(schema.formatScan(view, schema.getColumns(view)), true);
        this.smallColumnScan = client.prepareStatement(schema.formatScan(view, ShipmentColumn.SMALL), true);
        this.description = "scan " + ShipmentView.getTableNameOrBase(view);
        boolean hasManifest = schema.getColumns(view).contains(ShipmentColumn.MANIFEST);
        this.pageSize = hasManifest ? PAGE_SIZE_WITH_MANIFEST : PAGE_SIZE_WITHOUT_MANIFEST;
    }

    /** Passes each row to {@code rowConsumer}, from several threads. */
    void scanRows(Consumer<ObservedRow> rowConsumer) {
        int[] splits = orderSplits();
        ParallelTasks.runTasks(THREAD_COUNT, SPLIT_COUNT, index -> scanSplit(splits[index], rowConsumer), _ -> {});
    }

    /**
     * Returns every split once. Those of the lowest view keys come first, because their partitions are the largest and their
     * pages are sequential. Each client starts the rest at another split, so that they do not queue on the same nodes.
     */
    private int[] orderSplits() {
        int offset = SPLIT_COUNT * share.clientIndex() / share.clientCount();
        return IntStream.concat(
                        IntStream.range(0, THREAD_COUNT / 4).map(TableScanner::findSplitOfViewKey),
                        IntStream.range(0, SPLIT_COUNT).map(index -> (offset + index) % SPLIT_COUNT))
                .distinct()
                .toArray();
    }

    private static int findSplitOfViewKey(int key) {
        ByteBuffer serializedKey = ByteBuffer.allocate(Integer.BYTES).putInt(0, key);
        long token = ((Murmur3Token) new Murmur3TokenFactory().hash(serializedKey)).getValue();
        return (int) ((token - Long.MIN_VALUE) >>> (Long.SIZE - SPLIT_BITS));
    }

    /** Returns when a read of the first row of every split has been answered. */
    void waitUntilReadable(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        ParallelTasks.runTasks(
                THREAD_COUNT,
                SPLIT_COUNT,
                split ->
                        fetchPage(bindSplit(split).setPageSize(1), Duration.ofNanos(deadlineNanos - System.nanoTime())),
                _ -> {});
    }

    private void scanSplit(int split, Consumer<ObservedRow> rowConsumer) {
        BoundStatement statement = bindSplit(split);
        ByteBuffer pagingState = null;
        do {
            ResultSet page = fetchPage(statement.setPagingState(pagingState), Retries.DEFAULT_TIMEOUT);
            pagingState = page.getExecutionInfo().getPagingState();
            // Iterating past the page would fetch the next one without retries.
            var rows = page.iterator();
            for (int remainingCount = page.getAvailableWithoutFetching(); remainingCount > 0; remainingCount--) {
                rowConsumer.accept(ObservedRow.fromDriverRow(rows.next()));
            }
        } while (pagingState != null);
    }

    private ResultSet fetchPage(BoundStatement statement, Duration timeout) {
        return Retries.callWithRetries(
                description, timeout, () -> client.getSession().execute(statement));
    }

    private BoundStatement bindSplit(int split) {
        long firstToken = Long.MIN_VALUE + ((long) split << (Long.SIZE - SPLIT_BITS));
        long lastToken = firstToken + (1L << (Long.SIZE - SPLIT_BITS)) - 1;
        BoundStatement statement = share.ownsNumber(split)
                ? scan.bind(firstToken, lastToken).setPageSize(pageSize)
                : smallColumnScan.bind(firstToken, lastToken).setPageSize(PAGE_SIZE_WITHOUT_MANIFEST);
        return statement.setTimeout(PAGE_TIMEOUT);
    }
}
