package io.rangeview.view.source;

import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The decoded change log entries of one open replica, which its catching-up feeds share. When a rack returns, each of its nodes has a
 * feed for each view that scans the same entries, and needs only its own share of them. Thread-safe. See journal/design/scale-sequence.md.
 *
 * <p>It holds only the chains and row changes, in whole blocks of consecutive indexes.
 * An entry never changes while its replica is open, so no block becomes invalid.
 */
final class ChangeLogCache {
    private static final int ENTRIES_PER_BLOCK = 32;

    /** The heap that an entry, a row change or a segment change takes besides its keys. */
    private static final int OBJECT_OVERHEAD_BYTES = 100;

    private final Map<Long, List<EntryChanges>> blocksByNumber = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();
    private volatile long maxBytes;

    long getByteCount() {
        return byteCount.get();
    }

    /** Lets the scans from now on add about {@code additionalBytes} together. */
    void limitGrowth(long additionalBytes) {
        maxBytes = byteCount.get() + additionalBytes;
    }

    /** As {@link ChangeLog#visitEntries}, for a {@code changeLog} that ends at {@code lastIndex}. */
    boolean visitEntries(ChangeLog changeLog, long afterIndex, long lastIndex, ChangeLog.EntryVisitor visitor) {
        Scan scan = new Scan(afterIndex + 1, visitor);
        while (scan.nextIndex <= lastIndex && !scan.isStopped) {
            List<EntryChanges> block = blocksByNumber.get(scan.nextIndex / ENTRIES_PER_BLOCK);
            if (block != null) {
                scan.visitBlock(block, lastIndex);
            } else if (!changeLog.visitEntries(scan.nextIndex - 1, scan::visitStoredEntry)) {
                return false;
            }
        }
        return true;
    }

    private static long estimateBytes(EntryChanges entry) {
        long byteCount = OBJECT_OVERHEAD_BYTES;
        for (RowChange rowChange : entry.rowChanges()) {
            byteCount += OBJECT_OVERHEAD_BYTES + rowChange.rowKey().length;
            for (byte[] value : rowChange.oldKeyValues().values()) {
                byteCount += OBJECT_OVERHEAD_BYTES + value.length;
            }
            for (SegmentChange change : rowChange.segmentChanges()) {
                byteCount += OBJECT_OVERHEAD_BYTES + (change.removedKey() == null ? 0 : change.removedKey().length);
            }
        }
        return byteCount;
    }

    private final class Scan {
        private final ChangeLog.EntryVisitor visitor;
        private final List<EntryChanges> newBlock = new ArrayList<>();
        private long newBlockBytes;
        private long nextIndex;
        private boolean isStopped;

        Scan(long firstIndex, ChangeLog.EntryVisitor visitor) {
            this.nextIndex = firstIndex;
            this.visitor = visitor;
        }

        void visitBlock(List<EntryChanges> block, long lastIndex) {
            do {
                visitEntry(block.get((int) (nextIndex % ENTRIES_PER_BLOCK)));
            } while (nextIndex % ENTRIES_PER_BLOCK != 0 && nextIndex <= lastIndex && !isStopped);
        }

        /** Returns whether the next entry must also come from the store. */
        boolean visitStoredEntry(long index, EntryChanges entry) {
            visitEntry(entry);
            if (hasRoomForNewBlock()) {
                newBlock.add(new EntryChanges(
                        entry.chain(), null, entry.rowChanges(), null, null, false, null, false, false, null));
                newBlockBytes += estimateBytes(entry);
            }
            if (!hasRoomForNewBlock()) {
                newBlock.clear(); // A large entry must not stay reachable while the next is decoded.
            }
            if (nextIndex % ENTRIES_PER_BLOCK != 0) {
                return !isStopped;
            }
            finishBlock(index / ENTRIES_PER_BLOCK);
            return !isStopped && !blocksByNumber.containsKey(nextIndex / ENTRIES_PER_BLOCK);
        }

        private void visitEntry(EntryChanges entry) {
            isStopped = !visitor.visitEntry(nextIndex++, entry);
        }

        private boolean hasRoomForNewBlock() {
            return byteCount.get() + newBlockBytes < maxBytes;
        }

        private void finishBlock(long blockNumber) {
            if (newBlock.size() == ENTRIES_PER_BLOCK
                    && blocksByNumber.putIfAbsent(blockNumber, List.copyOf(newBlock)) == null) {
                byteCount.addAndGet(newBlockBytes);
            }
            newBlock.clear();
            newBlockBytes = 0;
        }
    }
}
