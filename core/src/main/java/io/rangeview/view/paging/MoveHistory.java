package io.rangeview.view.paging;

import io.rangeview.request.CutKeys;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.row.Hashes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent moves of view rows within their partitions on one node. It can prove that no row has crossed a page boundary since
 * some time. What it drops for lack of memory, it reports as a possible crossing. Thread-safe.
 *
 * <p>Callers pass stored keys, and record a change before the store holds it. Times are {@link ClusterClock#getMonotonicMicros}.
 */
public final class MoveHistory {

    private static final long MAX_BYTES = 4 << 20;
    private static final long MAX_RETURN_BYTES = 512 << 10;
    private static final int MAX_MOVES_PER_PARTITION = 256;
    private static final int MOVE_OVERHEAD_BYTES = 80;
    private static final int PARTITION_OVERHEAD_BYTES = 128;
    private static final int SLOT_COUNT = 16_384;

    /** In the order of their latest moves. */
    private final LinkedHashMap<PartitionId, ArrayDeque<Move>> movesByPartition = new LinkedHashMap<>();

    /** By a hash of the partition, the time of the latest move whose keys are unknown. */
    private final Long2LongHashMap unknownMoveMicrosBySlot = new Long2LongHashMap(Long.MIN_VALUE);

    private final Map<Integer, Long2LongHashMap> startMicrosByViewAndRange = new HashMap<>();

    /** By a hash of the partition, the latest times of a departure, of an arrival, and of the departure of a row that has returned from an unknown key. */
    private final Long2LongHashMap departureMicrosBySlot = new Long2LongHashMap(Long.MIN_VALUE);

    private final Long2LongHashMap arrivalMicrosBySlot = new Long2LongHashMap(Long.MIN_VALUE);
    private final Long2LongHashMap returnedDepartureMicrosBySlot = new Long2LongHashMap(Long.MIN_VALUE);

    /** By a hash of the partition, and by view, the latest time of the delete of any key. */
    private final Long2LongHashMap deleteMicrosBySlot = new Long2LongHashMap(Long.MIN_VALUE);

    private final Long2LongHashMap deleteMicrosByViewId = new Long2LongHashMap(Long.MIN_VALUE);

    /** The latest time of a catch-up frame, which omits the keys that a row had in between. */
    private final Long2LongHashMap catchUpMicrosByViewId = new Long2LongHashMap(Long.MIN_VALUE);

    private final KeyChangeLog keyChangeLog = new KeyChangeLog();

    /** Oldest first. */
    private final ArrayDeque<RowReturn> rowReturns = new ArrayDeque<>();

    private @Nullable DepartedRows departedRows;
    private volatile long latestStartMicros = Long.MIN_VALUE;
    private long returnByteCount;
    private long byteCount;
    private long maxClockOffsetMicros = Long.MIN_VALUE;

    private record PartitionId(int viewId, long token) {

        static PartitionId fromKey(byte[] key) {
            return new PartitionId(RowKeys.getTableId(key), RowKeys.getToken(key));
        }

        long hashRow(long baseKeyHash) {
            return Hashes.combine(Hashes.combine(viewId, token), baseKeyHash);
        }

        int getSlot() {
            return Math.floorMod(Hashes.combine(viewId, token), SLOT_COUNT);
        }
    }

    /** One or more moves among the keys from {@code lowKey} to {@code highKey}, the last of them at {@code timeMicros}. */
    private record Move(byte[] lowKey, byte[] highKey, long timeMicros) {

        static Move create(byte[] oldKey, byte[] newKey, long timeMicros) {
            return isBelow(oldKey, newKey)
                    ? new Move(oldKey, newKey, timeMicros)
                    : new Move(newKey, oldKey, timeMicros);
        }

        Move mergeLater(Move later) {
            return new Move(
                    isBelow(lowKey, later.lowKey) ? lowKey : later.lowKey,
                    isBelow(highKey, later.highKey) ? later.highKey : highKey,
                    Math.max(timeMicros, later.timeMicros));
        }

        boolean crossesBoundary(byte[] boundaryKey) {
            return isBelow(lowKey, boundaryKey) && !isBelow(highKey, boundaryKey);
        }

        long countBytes() {
            return MOVE_OVERHEAD_BYTES + (long) lowKey.length + highKey.length;
        }

        private static boolean isBelow(byte[] key, byte[] otherKey) {
            return Arrays.compareUnsigned(key, otherKey) < 0;
        }
    }

    /** The return of a row to its partition after a {@link #recordDeparture}. */
    private record RowReturn(PartitionId partition, long departureMicros, Move move) {}

    /** Starts the history of a view range whose gate opens. Its rows may have changed in any way before. */
    public synchronized void startRange(int viewId, int viewRange, long nowMicros) {
        startMicrosByViewAndRange
                .computeIfAbsent(viewId, _ -> new Long2LongHashMap(Long.MAX_VALUE))
                .put(viewRange, nowMicros);
        latestStartMicros = Math.max(latestStartMicros, nowMicros);
    }

    /** Returns the latest time at which the history of any view range has started. */
    public long getLatestStartMicros() {
        return latestStartMicros;
    }

    public synchronized void removeView(int viewId) {
        startMicrosByViewAndRange.remove(viewId);
        deleteMicrosByViewId.remove(viewId);
        catchUpMicrosByViewId.remove(viewId);
    }

    /** Records the deletes among the {@code rows} of a live frame. */
    public synchronized void recordDelete(byte[] key, long nowMicros) {
        PartitionId partition = PartitionId.fromKey(key);
        advanceTime(deleteMicrosBySlot, partition, nowMicros);
        advanceTime(deleteMicrosByViewId, partition.viewId(), nowMicros);
    }

    public synchronized void recordCatchUp(int viewId, long nowMicros) {
        advanceTime(catchUpMicrosByViewId, viewId, nowMicros);
    }

    /** Returns false only if none of {@code keys}, which are whole tokens of {@code viewRange}, was deleted since the cluster time {@code sinceClusterMicros}. */
    public synchronized boolean mayHaveDeleted(
            int viewRange, KeyRange keys, long sinceClusterMicros, ClusterClock clock) {
        PartitionId partition = PartitionId.fromKey(keys.start());
        boolean isOneToken = RowKeys.getToken(keys.end()) - 1 == partition.token();
        long deleteMicros =
                isOneToken ? deleteMicrosBySlot.get(partition.getSlot()) : deleteMicrosByViewId.get(partition.viewId());
        OptionalLong sinceMicros = findRecordedMicros(viewRange, keys.start(), sinceClusterMicros, clock);
        return sinceMicros.isEmpty() || deleteMicros >= sinceMicros.getAsLong();
    }

    /** Returns {@code sinceClusterMicros} as a time of this history, if all later changes of the view range of {@code key} have come in live frames. */
    private synchronized OptionalLong findRecordedMicros(
            int viewRange, byte[] key, long sinceClusterMicros, ClusterClock clock) {
        int viewId = RowKeys.getTableId(key);
        OptionalLong sinceMicros = toHistoryMicros(viewId, viewRange, sinceClusterMicros, clock);
        return sinceMicros.isPresent() && catchUpMicrosByViewId.get(viewId) < sinceMicros.getAsLong()
                ? sinceMicros
                : OptionalLong.empty();
    }

    /** The result is empty unless the history of the view range had started by {@code sinceClusterMicros}. */
    private OptionalLong toHistoryMicros(int viewId, int viewRange, long sinceClusterMicros, ClusterClock clock) {
        recordClockOffset(clock);
        Long2LongHashMap startMicrosByRange = startMicrosByViewAndRange.get(viewId);
        if (startMicrosByRange == null || !clock.isSynchronized()) {
            return OptionalLong.empty();
        }
        long sinceMicros = sinceClusterMicros - maxClockOffsetMicros;
        return sinceMicros > clock.getMonotonicMicros() || startMicrosByRange.get(viewRange) >= sinceMicros
                ? OptionalLong.empty()
                : OptionalLong.of(sinceMicros);
    }

    /** As {@link KeyChangeLog#encodeChanges}, for {@code keyRanges} that are each within one view range. It also returns null after a gap in the live frames. */
    public byte @Nullable [] encodeKeyChanges(
            List<KeyRange> keyRanges,
            RangeLayout layout,
            long sinceClusterMicros,
            ClusterClock clock,
            KeyChangeLog.Filter filter,
            int maxResultBytes) {
        long sinceMicros = Long.MAX_VALUE;
        for (KeyRange keys : keyRanges) {
            int viewRange = layout.getRange(RowKeys.getToken(keys.start()));
            OptionalLong recordedMicros = findRecordedMicros(viewRange, keys.start(), sinceClusterMicros, clock);
            if (recordedMicros.isEmpty()) {
                return null;
            }
            sinceMicros = Math.min(sinceMicros, recordedMicros.getAsLong());
        }
        return keyChangeLog.encodeChanges(new CutKeys(keyRanges), sinceMicros, filter, maxResultBytes);
    }

    public KeyChangeLog getKeyChangeLog() {
        return keyChangeLog;
    }

    /** Records the move of a row between two keys of one partition. */
    public synchronized void recordMove(byte[] oldKey, byte[] newKey, long nowMicros) {
        PartitionId partition = PartitionId.fromKey(newKey);
        ArrayDeque<Move> moves = movesByPartition.get(partition);
        if (moves == null) {
            moves = new ArrayDeque<>(1);
            byteCount += PARTITION_OVERHEAD_BYTES;
        }
        movesByPartition.putLast(partition, moves);
        moves.addLast(Move.create(oldKey, newKey, nowMicros));
        byteCount += moves.getLast().countBytes();

        if (moves.size() > MAX_MOVES_PER_PARTITION) {
            Move first = moves.removeFirst();
            Move second = moves.removeFirst();
            moves.addFirst(first.mergeLater(second));
            byteCount += moves.getFirst().countBytes() - first.countBytes() - second.countBytes();
        }
        while (byteCount > MAX_BYTES) {
            evictOldestPartition();
        }
    }

    /** Records that the row at {@code key} may have had any other key of its partition. */
    public synchronized void recordUnknownMove(byte[] key, long nowMicros) {
        recordUnknownMove(PartitionId.fromKey(key), nowMicros);
    }

    /** Records that a row left its partition from {@code key}, and that no {@link #recordMove} will report its return. */
    public synchronized void recordDeparture(byte[] key, long baseKeyHash, long timeMicros) {
        PartitionId partition = PartitionId.fromKey(key);
        if (departedRows == null) {
            departedRows = new DepartedRows();
        }
        departedRows.addDeparture(partition.hashRow(baseKeyHash), key, timeMicros);
        advanceTime(departureMicrosBySlot, partition, timeMicros);
    }

    /**
     * Records that a row has entered its partition at {@code key}.
     *
     * @param unrecordedMicros the latest time at which it may have left without a {@link #recordDeparture}, or {@link Long#MIN_VALUE}
     */
    public synchronized void recordArrival(byte[] key, long baseKeyHash, long unrecordedMicros, long nowMicros) {
        PartitionId partition = PartitionId.fromKey(key);
        advanceTime(arrivalMicrosBySlot, partition, nowMicros);
        advanceTime(returnedDepartureMicrosBySlot, partition, unrecordedMicros);
        if (departedRows != null) {
            long departureMicros = Math.min(
                    departureMicrosBySlot.get(partition.getSlot()),
                    departedRows.visitDepartures(
                            partition.hashRow(baseKeyHash),
                            key,
                            (oldKey, timeMicros) -> recordReturn(
                                    new RowReturn(partition, timeMicros, Move.create(oldKey, key, nowMicros)))));
            advanceTime(returnedDepartureMicrosBySlot, partition, departureMicros);
        }
    }

    /** Keeps the highest offset of {@code clock}, so that a backward step of the cluster time makes no move look earlier. */
    public synchronized void recordClockOffset(ClusterClock clock) {
        if (clock.isSynchronized()) {
            maxClockOffsetMicros = Math.max(maxClockOffsetMicros, clock.getOffsetMicros());
        }
    }

    /**
     * Returns false only if no row has moved between a key below {@code boundaryKey} and one at or above it, within its partition,
     * since the cluster time {@code sinceClusterMicros}.
     */
    public synchronized boolean mayHaveCrossed(
            int viewRange, byte[] boundaryKey, long sinceClusterMicros, ClusterClock clock) {
        return mayHaveMatchingMove(
                viewRange, boundaryKey, sinceClusterMicros, clock, move -> move.crossesBoundary(boundaryKey));
    }

    /** As {@link #mayHaveCrossed}, for any boundary in the partition of {@code key}. */
    public synchronized boolean mayHaveMoved(int viewRange, byte[] key, long sinceClusterMicros, ClusterClock clock) {
        return mayHaveMatchingMove(viewRange, key, sinceClusterMicros, clock, _ -> true);
    }

    /**
     * Returns whether a row may have left the partition of {@code key} since {@code originClusterMicros}, and have returned since
     * {@code sinceClusterMicros} on the other side of {@code key} without a recorded move. The result is valid only if {@link #mayHaveCrossed} has returned false for the latter.
     */
    public synchronized boolean mayHaveReturned(
            int viewRange, byte[] key, long sinceClusterMicros, long originClusterMicros) {
        PartitionId partition = PartitionId.fromKey(key);
        Long2LongHashMap startMicrosByRange = startMicrosByViewAndRange.get(partition.viewId());
        long startMicros = startMicrosByRange == null ? Long.MAX_VALUE : startMicrosByRange.get(viewRange);
        long departureMicros = Math.max(startMicros, returnedDepartureMicrosBySlot.get(partition.getSlot()));
        long sinceMicros = sinceClusterMicros - maxClockOffsetMicros;
        long originMicros = originClusterMicros - maxClockOffsetMicros;
        if (arrivalMicrosBySlot.get(partition.getSlot()) < sinceMicros) {
            return false;
        }
        return departureMicros >= originMicros
                || rowReturns.stream()
                        .anyMatch(rowReturn -> rowReturn.departureMicros() >= originMicros
                                && rowReturn.partition().equals(partition)
                                && rowReturn.move().timeMicros() >= sinceMicros
                                && rowReturn.move().crossesBoundary(key));
    }

    private void recordReturn(RowReturn rowReturn) {
        rowReturns.addLast(rowReturn);
        returnByteCount += rowReturn.move().countBytes();
        while (returnByteCount > MAX_RETURN_BYTES) {
            RowReturn oldest = rowReturns.removeFirst();
            returnByteCount -= oldest.move().countBytes();
            advanceTime(returnedDepartureMicrosBySlot, oldest.partition(), oldest.departureMicros());
        }
    }

    private boolean mayHaveMatchingMove(
            int viewRange, byte[] key, long sinceClusterMicros, ClusterClock clock, Predicate<Move> filter) {
        PartitionId partition = PartitionId.fromKey(key);
        OptionalLong historyMicros = toHistoryMicros(partition.viewId(), viewRange, sinceClusterMicros, clock);
        if (historyMicros.isEmpty()) {
            return true;
        }
        long sinceMicros = historyMicros.getAsLong();
        ArrayDeque<Move> moves = movesByPartition.get(partition);
        return unknownMoveMicrosBySlot.get(partition.getSlot()) >= sinceMicros
                || (moves != null
                        && moves.stream().anyMatch(move -> move.timeMicros() >= sinceMicros && filter.test(move)));
    }

    private void evictOldestPartition() {
        Map.Entry<PartitionId, ArrayDeque<Move>> oldest = movesByPartition.pollFirstEntry();
        byteCount -= PARTITION_OVERHEAD_BYTES;
        for (Move move : oldest.getValue()) {
            byteCount -= move.countBytes();
            recordUnknownMove(oldest.getKey(), move.timeMicros());
        }
    }

    private void recordUnknownMove(PartitionId partition, long timeMicros) {
        advanceTime(unknownMoveMicrosBySlot, partition, timeMicros);
    }

    private static void advanceTime(Long2LongHashMap microsBySlot, PartitionId partition, long timeMicros) {
        advanceTime(microsBySlot, partition.getSlot(), timeMicros);
    }

    private static void advanceTime(Long2LongHashMap microsByKey, int key, long timeMicros) {
        if (timeMicros > microsByKey.get(key)) {
            microsByKey.put(key, timeMicros);
        }
    }
}
