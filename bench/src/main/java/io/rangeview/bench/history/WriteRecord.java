package io.rangeview.bench.history;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntSupplier;

/**
 * The client's record of what was sent and acknowledged for the rows of its {@link ClientShare}. Values follow from {@link ShipmentModel}, so a row takes one
 * {@code long}, plus one {@code int} in each view's partition index:
 *
 * <pre>
 * bits 0-23   the number of versions sent
 * bit 24      the last version is in flight
 * bit 25      the row is reserved by a write or a lag probe
 * bit 26      the row is retired: its delete was sent, or its insert failed
 * bit 27      some version is in failedWrites
 * bits 28-63  the position of the last completed version in the completion log
 * </pre>
 *
 * <p>Invariant: a row has at most one write in flight, and all its writes use one driver session. Timestamps then
 * rise with the version, so a write that timed out and is applied late cannot replace a later version.
 *
 * <p>Any thread may read. One thread calls {@link #beginWrite} for a given row, and only the holder of the
 * reservation then changes that row.
 */
public final class WriteRecord {
    private static final long VERSION_COUNT_MASK = (1 << 24) - 1;
    private static final long IN_FLIGHT = 1 << 24;
    private static final long RESERVED = 1 << 25;
    private static final long RETIRED = 1 << 26;
    private static final long HAS_FAILED_WRITE = 1 << 27;
    private static final int POSITION_SHIFT = Long.SIZE - CompletionLog.POSITION_BITS;
    private static final int CHUNK_BITS = 16;
    private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

    /** Identifies one write. */
    public record WriteId(int row, int version) {}

    private final ShipmentModel model;
    private final ClientShare share;
    private final AtomicReferenceArray<AtomicLongArray> stateChunks =
            new AtomicReferenceArray<>(1 << (31 - CHUNK_BITS));
    private final CompletionLog completionLog = new CompletionLog();
    private final Map<WriteId, WriteOutcome> failedWrites = new ConcurrentHashMap<>();
    private final SortedIntSet[] driverPartitions;
    private final SortedIntSet[] depotPartitions;

    public WriteRecord(ShipmentModel model) {
        this(model, ClientShare.ALL);
    }

    public WriteRecord(ShipmentModel model, ClientShare share) {
        this.model = model;
        this.share = share;
        driverPartitions = createPartitions(model.getKeyCount(ShipmentView.BY_DRIVER));
        depotPartitions = createPartitions(model.getKeyCount(ShipmentView.BY_DEPOT));
    }

    private static SortedIntSet[] createPartitions(int keyCount) {
        SortedIntSet[] partitions = new SortedIntSet[keyCount];
        Arrays.setAll(partitions, _ -> new SortedIntSet());
        return partitions;
    }

    public ShipmentModel getModel() {
        return model;
    }

    public ClientShare getShare() {
        return share;
    }

    public Map<WriteId, WriteOutcome> getFailedWrites() {
        return Collections.unmodifiableMap(failedWrites);
    }

    /** Restores a failed write of an earlier run. It must precede {@link #restoreRow} for its row. */
    public void restoreFailedWrite(WriteId id, WriteOutcome outcome) {
        failedWrites.put(id, outcome);
        setState(id.row(), getState(id.row()) | getFailureFlags(id.version()));
    }

    /** Restores a row of an earlier run, whose {@code versionCount} writes all completed before any later read's cutoff. */
    public void restoreRow(int row, int versionCount) {
        if (versionCount == 0) {
            return;
        }
        boolean isDeleteSent = model.getOperation(row, versionCount - 1) == Operation.DELETE;
        setState(row, getState(row) | versionCount | (isDeleteSent ? RETIRED : 0));
        RowHistory history = getCurrentHistory(row);
        if (isDeleteSent && history.isRequired(versionCount - 1)) {
            return;
        }
        for (ShipmentView view : ShipmentView.values()) {
            int key = history.findAcknowledgedKey(view, versionCount - 1);
            if (key != ShipmentModel.NO_KEY) {
                getPartition(view, key).add(ShipmentIds.getShipmentId(row));
            }
        }
    }

    /** Returns whether a row that has been inserted can take another write now. */
    public boolean isWritable(int row) {
        return (getState(row) & (RESERVED | RETIRED)) == 0;
    }

    public boolean isDeleteSent(int row) {
        return getCurrentHistory(row).isDeleteSent();
    }

    /** Reserves the row until {@link #releaseRow}, and returns the version to send. */
    public int beginWrite(int row) {
        long state = getState(row);
        if ((state & (RESERVED | RETIRED)) != 0) {
            throw new IllegalStateException("row " + row + " is reserved or retired");
        }
        int version = getLastVersion(state) + 1;
        boolean isDelete = model.getOperation(row, version) == Operation.DELETE;
        setState(row, (state + 1) | IN_FLIGHT | RESERVED | (isDelete ? RETIRED : 0));
        return version;
    }

    public void completeWrite(int row, WriteOutcome outcome, long completionNanos) {
        long state = getState(row);
        int version = getLastVersion(state);
        if (outcome == WriteOutcome.ACKNOWLEDGED) {
            updatePartition(ShipmentView.BY_DRIVER, row, version);
            updatePartition(ShipmentView.BY_DEPOT, row, version);
        } else {
            failedWrites.put(new WriteId(row, version), outcome);
            state |= getFailureFlags(version);
        }
        long position = completionLog.append(completionNanos, state >>> POSITION_SHIFT);
        long flagsAndVersionCount = state & ((1L << POSITION_SHIFT) - 1) & ~IN_FLIGHT;
        setState(row, (position << POSITION_SHIFT) | flagsAndVersionCount);
    }

    public void releaseRow(int row) {
        setState(row, getState(row) & ~RESERVED);
    }

    /**
     * Returns the row's history for a read that must reflect every write acknowledged by {@code cutoffNanos}, which
     * must lie within {@link CompletionLog#RETENTION} of the present.
     */
    public RowHistory getHistory(int row, long cutoffNanos) {
        long state = row < 0 ? 0 : getState(row);
        return createHistory(
                row,
                state,
                () -> getLastCompletedVersion(state)
                        - completionLog.countEntriesAfter(state >>> POSITION_SHIFT, cutoffNanos));
    }

    /** Returns the row's history for a read that must reflect every write acknowledged so far. */
    public RowHistory getCurrentHistory(int row) {
        long state = row < 0 ? 0 : getState(row);
        return createHistory(row, state, () -> getLastCompletedVersion(state));
    }

    /** Returns the shipment ids whose last acknowledged key in {@code view} is {@code key}. */
    public SortedIntSet getPartition(ShipmentView view, int key) {
        return (view == ShipmentView.BY_DRIVER ? driverPartitions : depotPartitions)[key];
    }

    /** Returns a number above every row that has been sent. */
    public int getRowLimit() {
        int chunkCount = stateChunks.length();
        while (chunkCount > 0 && stateChunks.get(chunkCount - 1) == null) {
            chunkCount--;
        }
        return Math.clamp(((long) chunkCount << CHUNK_BITS) * share.clientCount(), 0, Integer.MAX_VALUE);
    }

    public List<Integer> getRowsWithUnknownWrites() {
        return failedWrites.entrySet().stream()
                .filter(entry -> entry.getValue() == WriteOutcome.UNKNOWN)
                .map(entry -> entry.getKey().row())
                .distinct()
                .toList();
    }

    private RowHistory createHistory(int row, long state, IntSupplier settledVersion) {
        Map<WriteId, WriteOutcome> failures = (state & HAS_FAILED_WRITE) != 0 ? failedWrites : null;
        return new RowHistory(model, row, getLastVersion(state), settledVersion, failures);
    }

    private static long getFailureFlags(int version) {
        return HAS_FAILED_WRITE | (version == 0 ? RETIRED : 0);
    }

    private static int getLastVersion(long state) {
        return (int) (state & VERSION_COUNT_MASK) - 1;
    }

    private static int getLastCompletedVersion(long state) {
        return getLastVersion(state) - ((state & IN_FLIGHT) != 0 ? 1 : 0);
    }

    private void updatePartition(ShipmentView view, int row, int version) {
        Operation operation = model.getOperation(row, version);
        boolean setsKey = operation.setsColumn(ShipmentColumn.getKeyColumn(view));
        if (!setsKey && operation != Operation.DELETE) {
            return;
        }
        int oldKey = getCurrentHistory(row).findAcknowledgedKey(view, version - 1);
        int newKey = setsKey ? model.getKey(view, row, version) : ShipmentModel.NO_KEY;
        if (oldKey != ShipmentModel.NO_KEY) {
            getPartition(view, oldKey).remove(ShipmentIds.getShipmentId(row));
        }
        if (newKey != ShipmentModel.NO_KEY) {
            getPartition(view, newKey).add(ShipmentIds.getShipmentId(row));
        }
    }

    private long getState(int row) {
        int index = share.getIndex(row);
        AtomicLongArray chunk = stateChunks.get(index >>> CHUNK_BITS);
        return chunk == null ? 0 : chunk.get(index & CHUNK_MASK);
    }

    private void setState(int row, long state) {
        int index = share.getIndex(row);
        int chunkIndex = index >>> CHUNK_BITS;
        if (stateChunks.get(chunkIndex) == null) {
            stateChunks.compareAndSet(chunkIndex, null, new AtomicLongArray(1 << CHUNK_BITS));
        }
        stateChunks.get(chunkIndex).set(index & CHUNK_MASK, state);
    }
}
