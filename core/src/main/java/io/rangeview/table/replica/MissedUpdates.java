package io.rangeview.table.replica;

import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.WriteOutcome;
import org.agrona.collections.MutableBoolean;

/**
 * Finds the entries at which a replica may have missed an update: successful writes that changed none of its rows. Only another
 * voter's delta chain shows whether such a write should have changed any.
 */
final class MissedUpdates {
    private MissedUpdates() {}

    /** Returns the index of the last such entry in {@code record}, or 0. */
    static long findLastCandidate(ChangeLogRecord record) {
        for (long index = record.getLastIndex(); index >= record.firstIndex(); index--) {
            if (isCandidate(record.getEntry(index))) {
                return index;
            }
        }
        return 0;
    }

    /** Returns whether such an entry follows {@code index}, or may have been trimmed. It blocks on the disk. */
    static boolean hasCandidateAfter(ChangeLog changeLog, long index) {
        MutableBoolean hasCandidate = new MutableBoolean();
        boolean isComplete = changeLog.visitEntries(index, (_, changes) -> {
            hasCandidate.set(isCandidate(changes));
            return !hasCandidate.get();
        });
        return !isComplete || hasCandidate.get();
    }

    private static boolean isCandidate(EntryChanges changes) {
        WriteOutcome outcome = changes.outcome();
        return changes.rowChanges().isEmpty()
                && outcome != null
                && outcome.failure() == null
                && outcome.currentRows() == null;
    }
}
