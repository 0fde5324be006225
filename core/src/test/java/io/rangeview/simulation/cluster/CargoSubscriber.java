package io.rangeview.simulation.cluster;

import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.Cargo;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's copy of a depot in a view of {@link Cargo}. It abandons a query after a timeout, and then repeats its cursor. */
final class CargoSubscriber {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final int depot;
    private final Map<List<Long>, Cargo.Group> groupsByKey = new LinkedHashMap<>();
    private @Nullable SubscriptionCursor cursor;
    private long queryStartNanos = -TIMEOUT_NANOS;

    CargoSubscriber(int depot) {
        this.depot = depot;
    }

    int getDepot() {
        return depot;
    }

    @Nullable
    SubscriptionCursor getCursor() {
        return cursor;
    }

    boolean tryStartQuery(long nowNanos) {
        boolean isIdle = nowNanos - queryStartNanos >= TIMEOUT_NANOS;
        queryStartNanos = isIdle ? nowNanos : queryStartNanos;
        return isIdle;
    }

    /** Selects the clustering columns, and then {@code count(*), sum(weight), count(fee)} or {@code fee, weight}. */
    ReadRequest createRead(Table view, long schemaVersion, int rowLimit, boolean isSerial) {
        List<ReadRequest.Selector> selectors = Stream.concat(
                        view.clusteringKey().stream(),
                        view.getColumns().stream().filter(column -> !column.isPrimaryKey()))
                .map(Column::id)
                .map(id -> new ReadRequest.Selector(id, false))
                .toList();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(depot)), List.of()));
        return new ReadRequest(view.id(), schemaVersion, keys, false, selectors, rowLimit, isSerial);
    }

    /** Returns the copy, if the query from {@code startNanos} is still awaited and has reached the end. A row that is no total is a group of its own. */
    @Nullable
    List<Cargo.Group> applyChanges(long startNanos, Table view, PartitionChanges changes) {
        if (startNanos != queryStartNanos) {
            return null;
        }
        queryStartNanos = -TIMEOUT_NANOS;
        cursor = changes.cursor();
        if (changes.isReset()) {
            groupsByKey.clear();
        }
        int keySize = view.clusteringKey().size();
        changes.deletedKeys().forEach(key -> groupsByKey.remove(decodeKey(key)));
        for (List<byte[]> row : changes.upsertedRows()) {
            groupsByKey.put(decodeKey(row.subList(0, keySize)), decodeGroup(view, row));
        }
        return cursor.isAtEnd() ? List.copyOf(groupsByKey.values()) : null;
    }

    private Cargo.Group decodeGroup(Table view, List<byte[]> row) {
        int status = (int) Values.decodeInteger(row.getFirst());
        return view.isAggregateView()
                ? new Cargo.Group(
                        depot,
                        status,
                        Values.decodeInteger(row.get(1)),
                        new BigInteger(row.get(2)),
                        Values.decodeInteger(row.get(3)))
                : new Cargo.Group(depot, status, 1, new BigInteger(row.get(4)), row.get(3) == null ? 0 : 1);
    }

    private static List<Long> decodeKey(List<byte[]> values) {
        return values.stream()
                .map(value -> value == null ? null : (Long) Values.decodeInteger(value))
                .toList();
    }
}
