package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.internal.IntentLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.internal.StandbyEpoch;
import io.rangeview.table.migration.batchrecord.BatchLog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link RangeState} that obliges the leader to propose further entries: unfinished range deletes, logged
 * batches, sweeps, and expiry.
 */
public final class PendingWork implements Encodable {
    /** The next expiry of a range in which nothing expires. */
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    private final ArrayDeque<PendingDelete> deletes = new ArrayDeque<>();
    private final NavigableMap<Long, BatchLog.Key> batchesByIndex = new TreeMap<>();
    private final Set<WriteId> batchWriteIds = new HashSet<>();
    private final NavigableMap<Integer, KeyRange> sweepsByTableId = new TreeMap<>();
    private long nextExpirySeconds = NO_EXPIRY;

    /** Any command continues one of the {@link DeferredTruncations}, so that of a sweep serves. It is not stored. */
    private boolean hasDueTruncation;

    private @Nullable Summary summary;

    /**
     * What the event loop knows of the work while a worker applies more entries.
     *
     * @param nextExpirySeconds no entry of the expiry index is due earlier
     * @param batches in log order
     * @param sweptViewIds the aggregate views whose sweep is unfinished
     */
    public record Summary(
            Set<Integer> deleteTableIds,
            boolean hasSweeps,
            long nextExpirySeconds,
            List<BatchLog.Key> batches,
            Set<Integer> sweptViewIds) {
        public boolean hasDeletes() {
            return !deleteTableIds.isEmpty();
        }

        /** Returns for how long the oldest entry of the expiry index has been due, or 0. */
        public long computeExpiryLagMicros(long nowMicros) {
            return Math.max(0, nowMicros - TimeUnit.SECONDS.toMicros(nextExpirySeconds));
        }

        public boolean isEmpty() {
            return !hasDeletes() && !hasSweeps && nextExpirySeconds == NO_EXPIRY && batches.isEmpty();
        }
    }

    /** Returns the same instance until the work changes. */
    public Summary getSummary() {
        if (summary == null) {
            summary = new Summary(
                    deletes.stream().map(PendingWork::getTableId).collect(Collectors.toUnmodifiableSet()),
                    !sweepsByTableId.isEmpty() || hasDueTruncation,
                    nextExpirySeconds,
                    List.copyOf(batchesByIndex.values()),
                    sweepsByTableId.keySet().stream()
                            .filter(InternalTables::isPartialTable)
                            .map(InternalTables::getOwnerId)
                            .collect(Collectors.toUnmodifiableSet()));
        }
        return summary;
    }

    /** Returns whether a delete or batch with {@code id} is unfinished. */
    public boolean hasWrite(WriteId id) {
        if (!batchWriteIds.isEmpty() && batchWriteIds.contains(id.withoutLowWaterMark())) {
            return true;
        }
        return !deletes.isEmpty()
                && deletes.stream()
                        .anyMatch(delete -> delete.id().withoutLowWaterMark().equals(id.withoutLowWaterMark()));
    }

    /** Returns whether a delete or batch with {@code resendHash} is unfinished. */
    public boolean hasResendHash(long resendHash) {
        return batchWriteIds.stream().anyMatch(id -> id.resendHash() == resendHash)
                || deletes.stream().anyMatch(delete -> delete.id().resendHash() == resendHash);
    }

    public Collection<PendingDelete> getDeletes() {
        return deletes;
    }

    void addDelete(PendingDelete delete) {
        deletes.addLast(delete);
        summary = null;
    }

    /** Moves the first delete outside {@code suspendedTableIds} to the head of the queue, and returns whether there is one. */
    public boolean selectNextDelete(List<Integer> suspendedTableIds) {
        return selectDelete(delete -> !suspendedTableIds.contains(getTableId(delete)));
    }

    /** As {@link #selectNextDelete}, for the first delete that {@code filter} accepts. */
    public boolean selectDelete(Predicate<PendingDelete> filter) {
        for (Iterator<PendingDelete> iterator = deletes.iterator(); iterator.hasNext(); ) {
            PendingDelete delete = iterator.next();
            if (filter.test(delete)) {
                iterator.remove();
                deletes.addFirst(delete);
                return true;
            }
        }
        return false;
    }

    @Nullable
    PendingDelete pollDelete() {
        summary = null;
        return deletes.pollFirst();
    }

    public int getBatchCount() {
        return batchesByIndex.size();
    }

    public BatchLog.@Nullable Key findBatch(long index) {
        return batchesByIndex.get(index);
    }

    /** Returns the keys that the sweep of the table with the lowest id has not reached, or null. */
    public @Nullable KeyRange findSweep() {
        return sweepsByTableId.isEmpty() ? null : sweepsByTableId.firstEntry().getValue();
    }

    public boolean hasSweep(int tableId) {
        return sweepsByTableId.containsKey(tableId);
    }

    /** Returns whether the partial rows of an aggregate view include the base row at {@code rowKey}. */
    public boolean isAggregated(int viewId, byte[] rowKey) {
        KeyRange keys =
                sweepsByTableId.isEmpty() ? null : sweepsByTableId.get(InternalTables.getPartialTableId(viewId));
        return keys == null || !keys.contains(RowKeys.replaceTableId(rowKey, InternalTables.getPartialTableId(viewId)));
    }

    void setSweep(int tableId, @Nullable KeyRange remainingKeys) {
        sweepsByTableId.compute(tableId, (_, _) -> remainingKeys);
        summary = null;
    }

    void setHasDueTruncation(boolean isDue) {
        hasDueTruncation = isDue;
        summary = null;
    }

    void removeDroppedTables(Schema schema) {
        sweepsByTableId.keySet().removeIf(tableId -> !InternalTables.isStored(tableId, schema));
        summary = null;
    }

    public long getNextExpirySeconds() {
        return nextExpirySeconds;
    }

    void setNextExpirySeconds(long seconds) {
        nextExpirySeconds = seconds;
        summary = null;
    }

    /** Follows a change to a record of an internal table. A batch's record changes twice: it is added and removed. */
    void addInternalChange(byte[] key) {
        if (RowKeys.getTableId(key) == InternalTables.BATCH_LOG_ID) {
            if (!IntentLog.isIntentKey(key) && !ChangeBacklog.isBacklogKey(key) && !StandbyEpoch.isEpochKey(key)) {
                toggleBatch(BatchLog.Key.fromRowKey(key));
            }
        } else if (InternalTables.isExpiryIndex(RowKeys.getTableId(key))
                && ExpiryIndex.getExpirySeconds(key) < nextExpirySeconds) {
            setNextExpirySeconds(ExpiryIndex.getExpirySeconds(key));
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(deletes), PendingDelete::writeTo);
        writer.writeList(List.copyOf(batchesByIndex.values()), BatchLog.Key::writeTo);
        writer.writeList(List.copyOf(sweepsByTableId.values()), KeyRange::writeTo);
        writer.writeLong(nextExpirySeconds);
    }

    static PendingWork readFrom(ByteReader reader) {
        PendingWork work = new PendingWork();
        work.deletes.addAll(reader.readList(PendingDelete::readFrom));
        reader.readList(BatchLog.Key::readFrom).forEach(work::toggleBatch);
        reader.readList(KeyRange::readFrom).forEach(keys -> work.setSweep(RowKeys.getTableId(keys.start()), keys));
        work.nextExpirySeconds = reader.readLong();
        return work;
    }

    private static int getTableId(PendingDelete delete) {
        return RowKeys.getTableId(delete.remainders().getFirst().keys().start());
    }

    private void toggleBatch(BatchLog.Key batch) {
        if (batchesByIndex.remove(batch.index()) == null) {
            batchesByIndex.put(batch.index(), batch);
            batchWriteIds.add(batch.writeId());
        } else {
            batchWriteIds.remove(batch.writeId());
        }
        summary = null;
    }
}
