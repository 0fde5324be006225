package io.rangeview.repair;

import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.OmittedRow;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists, for the operator, the rows of one shard's base replicas that have a value too long for a view's key. No read
 * depends on it: a view holds an {@link OmittedRow} for each.
 *
 * <p>A replica is scanned for a view only if a key column of that view has ever held a large cell in it. Writes of such
 * values are refused once the view exists, so one scan after each start finds all. The rows found are read again whenever
 * the replica has changed, and the scan pauses while the list is full.
 */
public final class OmittedRowFinder {
    private static final Logger LOGGER = LoggerFactory.getLogger(OmittedRowFinder.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_LISTED_ROWS = 100;
    private static final int MAX_TRACKED_ROWS = 1000;
    private static final int MAX_KEY_BYTES_PER_VIEW = 1 << 20;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final ShardRuntime runtime;
    private final MaintenanceBudget budget;
    private final Counters counters;
    private final Supplier<List<BaseReplica>> replicaLister;
    private final Map<SearchId, Findings> findingsBySearch = new LinkedHashMap<>();
    private final Map<Integer, Long> keyBytesByViewId = new HashMap<>();
    private final ArrayDeque<SearchId> dueSearches = new ArrayDeque<>();

    private record SearchId(BaseReplica replica, int viewId) {}

    /** A row outside the view is tracked but not listed, because a write to another column can move it into the view. */
    private record OversizedRow(String primaryKey, LongPredicate visibility) {}

    /**
     * The immutable state of one search.
     *
     * @param primaryKeys the rows found, by base key
     * @param unscannedKeys null once the scan has ended
     * @param checkedIndex the rows were read at this log index or later
     */
    private record Findings(
            NavigableMap<byte[], OversizedRow> primaryKeys,
            @Nullable KeyRange unscannedKeys,
            long checkedIndex) {
        long countKeyBytes() {
            return primaryKeys.keySet().stream().mapToLong(key -> key.length).sum();
        }
    }

    public OmittedRowFinder(
            ShardRuntime runtime,
            MaintenanceBudget budget,
            Counters counters,
            Supplier<List<BaseReplica>> replicaLister) {
        this.runtime = runtime;
        this.budget = budget;
        this.counters = counters;
        this.replicaLister = replicaLister;
    }

    public void start() {
        runtime.loop().schedule(INTERVAL_NANOS, this::startRound);
    }

    /** Returns the base primary keys of the first omitted rows of a view, such as {@code id = 7 AND stop = 0}. */
    public List<String> listPrimaryKeys(int viewId) {
        return findingsBySearch.entrySet().stream()
                .filter(search -> search.getKey().viewId() == viewId)
                .flatMap(search -> streamVisibleKeys(search.getValue().primaryKeys(), getNowSeconds()))
                .limit(MAX_LISTED_ROWS)
                .toList();
    }

    private long getNowSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(runtime.clock().getWallClockMicros());
    }

    private static Stream<String> streamVisibleKeys(NavigableMap<byte[], OversizedRow> rows, long nowSeconds) {
        return rows.values().stream()
                .filter(row -> row.visibility().test(nowSeconds))
                .map(OversizedRow::primaryKey);
    }

    private boolean needsScan(SearchId id, Findings findings) {
        return findings.unscannedKeys() != null
                && hasRoomForKeys(id)
                && !isFull(findings.primaryKeys(), getNowSeconds());
    }

    private boolean hasRoomForKeys(SearchId id) {
        return keyBytesByViewId.getOrDefault(id.viewId(), 0L) < MAX_KEY_BYTES_PER_VIEW;
    }

    private static boolean isFull(NavigableMap<byte[], OversizedRow> rows, long nowSeconds) {
        return rows.size() >= MAX_TRACKED_ROWS
                || (rows.size() >= MAX_LISTED_ROWS
                        && streamVisibleKeys(rows, nowSeconds).count() >= MAX_LISTED_ROWS);
    }

    private void startRound() {
        findingsBySearch
                .keySet()
                .removeIf(id -> id.replica().isClosed() || id.replica().isDropped(id.viewId()));
        replicaLister.get().forEach(this::addSearches);
        keyBytesByViewId.clear();
        findingsBySearch.forEach(
                (id, findings) -> keyBytesByViewId.merge(id.viewId(), findings.countKeyBytes(), Long::sum));
        dueSearches.addAll(findingsBySearch.keySet());
        continueRound();
    }

    private void addSearches(BaseReplica replica) {
        for (Table table : replica.getSchema().getSchema().getViews()) {
            ViewFunction view = Objects.requireNonNull(replica.getSchema().findView(table.id()));
            if (!table.isAggregateView()
                    && replica.getLargeColumnIds(view.getBaseTableId()).stream().anyMatch(view::isKeyColumn)) {
                KeyRange keys = replica.getKeyspace().getRowKeys(view.getBaseTableId());
                findingsBySearch.putIfAbsent(
                        new SearchId(replica, table.id()),
                        new Findings(new TreeMap<>(Arrays::compareUnsigned), keys, 0));
            }
        }
    }

    private void continueRound() {
        for (SearchId id = dueSearches.poll(); id != null; id = dueSearches.poll()) {
            Findings findings = Objects.requireNonNull(findingsBySearch.get(id));
            ViewFunction view = id.replica().getSchema().findView(id.viewId());
            boolean mayBeCorrected =
                    !findings.primaryKeys().isEmpty() && id.replica().getAppliedIndex() > findings.checkedIndex();
            if (view != null && !id.replica().isClosed() && (needsScan(id, findings) || mayBeCorrected)) {
                startStep(id, view, findings);
                return;
            }
        }
        start();
    }

    private void startStep(SearchId id, ViewFunction view, Findings findings) {
        BaseReplica replica = id.replica();
        Table baseTable = Objects.requireNonNull(replica.getSchema().getSchema().findTable(view.getBaseTableId()));
        long index = replica.getAppliedIndex();
        long nowSeconds = getNowSeconds();
        long chunkBytes = hasRoomForKeys(id) ? MAX_CHUNK_BYTES : 0;
        replica.readSnapshot(
                runtime.backgroundWorkers(),
                snapshot -> updateFindings(snapshot, baseTable, view, findings, index, nowSeconds, chunkBytes),
                newFindings -> {
                    if (newFindings != null) {
                        recordFindings(id, view.getView(), findings, newFindings);
                    }
                    long byteCount = needsScan(id, findings) ? MAX_CHUNK_BYTES : 0;
                    budget.paceRead(
                            MaintenancePriority.REBUILD,
                            byteCount,
                            findings.primaryKeys().size(),
                            this::continueRound);
                });
    }

    private void recordFindings(SearchId id, Table view, Findings oldFindings, Findings findings) {
        findingsBySearch.put(id, findings);
        keyBytesByViewId.merge(id.viewId(), findings.countKeyBytes() - oldFindings.countKeyBytes(), Long::sum);
        if (needsScan(id, findings)) {
            dueSearches.addLast(id);
        }
        long newRowCount = findings.primaryKeys().keySet().stream()
                .filter(key -> !oldFindings.primaryKeys().containsKey(key))
                .count();
        counters.add(Counters.Counter.OVERSIZED_VIEW_KEYS, newRowCount);
        if (hasVisibleRow(findings) && !hasVisibleRow(oldFindings)) {
            LOGGER.warn(
                    "View {} refuses the reads that reach base rows with more than {} bytes in one of its key columns."
                            + " 'rangeview status' lists them",
                    view.getQualifiedName(),
                    ViewFunction.MAX_KEY_VALUE_BYTES);
        }
    }

    private boolean hasVisibleRow(Findings findings) {
        return streamVisibleKeys(findings.primaryKeys(), getNowSeconds())
                .findAny()
                .isPresent();
    }

    /** Drops the rows that were corrected, and scans one more chunk. It blocks on the disk. */
    private static Findings updateFindings(
            StoreReader snapshot,
            Table baseTable,
            ViewFunction view,
            Findings findings,
            long index,
            long nowSeconds,
            long chunkBytes) {
        NavigableMap<byte[], OversizedRow> primaryKeys = new TreeMap<>(Arrays::compareUnsigned);
        BiConsumer<byte[], BaseRow> collector = (key, row) -> {
            if (view.hasOversizedKey(row)) {
                primaryKeys.put(
                        key,
                        new OversizedRow(
                                OmittedRow.formatPrimaryKey(baseTable.getPrimaryKey(), row.cells()),
                                view.deriveVisibility(row, ValueLoader.forStoredRow(snapshot, key))));
            }
        };
        for (byte[] key : findings.primaryKeys().keySet()) {
            collector.accept(key, BaseRow.decodeLiveCells(snapshot.get(Family.ROWS, key)));
        }
        KeyRange keys = findings.unscannedKeys();
        if (keys == null) {
            return new Findings(primaryKeys, null, index);
        }
        try (StoreIterator rows = RowStorage.scanRows(snapshot, keys)) {
            for (long byteCount = 0; rows.next(); ) {
                byte[] key = rows.getKey();
                if (byteCount >= chunkBytes || isFull(primaryKeys, nowSeconds)) {
                    return new Findings(primaryKeys, keys.withStart(key), index);
                }
                byte[] record = rows.getValue();
                byteCount += key.length + record.length;
                collector.accept(key, BaseRow.decodeLiveCells(record));
            }
        }
        return new Findings(primaryKeys, null, index);
    }
}
