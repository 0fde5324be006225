package io.rangeview.table.changelog;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import org.jspecify.annotations.Nullable;

/** Reads the change log of one range from a store or snapshot. Every method blocks on the disk. */
public final class ChangeLog {
    private static final int MAX_TRIMMED_RECORDS = 1_000_000;

    private final StoreReader store;
    private final RangeKeyspace keyspace;

    /** Receives entries in index order. */
    @FunctionalInterface
    public interface EntryVisitor {
        /** Returns whether to go on to the next entry. */
        boolean visitEntry(long index, EntryChanges changes);
    }

    public ChangeLog(StoreReader store, RangeKeyspace keyspace) {
        this.store = store;
        this.keyspace = keyspace;
    }

    /** Returns the record of the last applied entry, or null if there is none. */
    public @Nullable ChangeLogRecord findLastRecord() {
        try (StoreIterator iterator = openIterator(0, true)) {
            return iterator.next() ? ChangeLogRecord.decode(iterator.getValue()) : null;
        }
    }

    /** Returns the delta chain at {@code index}, or null if the log does not reach that index. */
    public @Nullable Long findChain(long index) {
        try (StoreIterator iterator = openIterator(index, false)) {
            if (!iterator.next()) {
                return null;
            }
            ChangeLogRecord record = ChangeLogRecord.decode(iterator.getValue());
            return record.firstIndex() <= index + 1 ? record.getChain(index) : null;
        }
    }

    /** Visits the entries after {@code afterIndex}, and returns false if the first of them was trimmed. */
    public boolean visitEntries(long afterIndex, EntryVisitor visitor) {
        long index = afterIndex + 1;
        try (StoreIterator iterator = openIterator(index, false)) {
            while (iterator.next()) {
                ChangeLogRecord record = ChangeLogRecord.decode(iterator.getValue());
                if (record.firstIndex() > index) {
                    return false;
                }
                for (; index <= record.getLastIndex(); index++) {
                    if (!visitor.visitEntry(index, record.getEntry(index))) {
                        return true;
                    }
                }
            }
        }
        return true;
    }

    /**
     * Returns the last index of the oldest records that end before {@code keptIndex} and either start before {@code cutoffByteOffset}, or are
     * older than {@code cutoffTimeMicros} and end at {@code verifiedIndex} at the latest. It is 0 if there are none.
     *
     * @param verifiedIndex the last index that a majority has confirmed. An audit needs the later records, however old they are
     */
    public long findTrimIndex(long keptIndex, long verifiedIndex, long cutoffTimeMicros, long cutoffByteOffset) {
        long lastTrimmedIndex = 0;
        try (StoreIterator iterator = openIterator(0, false)) {
            for (int count = 0; count < MAX_TRIMMED_RECORDS && iterator.next(); count++) {
                ChangeLogRecord record = ChangeLogRecord.decode(iterator.getValue());
                boolean isExpired =
                        (record.leaderTimeMicros() < cutoffTimeMicros && record.getLastIndex() <= verifiedIndex)
                                || record.byteOffset() < cutoffByteOffset;
                if (!isExpired || record.getLastIndex() >= keptIndex) {
                    break;
                }
                lastTrimmedIndex = record.getLastIndex();
            }
        }
        return lastTrimmedIndex;
    }

    /** Returns a deletion of the records up to {@code lastTrimmedIndex}. */
    public WriteSet planTrim(long lastTrimmedIndex) {
        WriteSet writes = new WriteSet();
        if (lastTrimmedIndex > 0) {
            writes.deleteRange(
                    Family.CHANGE_LOG, keyspace.getChangeLogKey(0), keyspace.getChangeLogKey(lastTrimmedIndex + 1));
        }
        return writes;
    }

    public StoreIterator openIterator(long firstIndex, boolean isReversed) {
        KeyRange keys = keyspace.getChangeLogKeys(firstIndex);
        return store.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), isReversed, false);
    }
}
