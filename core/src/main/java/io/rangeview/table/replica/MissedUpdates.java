package io.rangeview.table.replica;

import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.agrona.collections.MutableBoolean;

/**
 * Finds the entries at which a replica may have missed an update: successful writes that changed none of its rows. Only another
 * voter's delta chain shows whether such a write should have changed any.
 */
final class MissedUpdates {
    /** Those of the latest batch, and the last one before it. */
    private final NavigableSet<Long> candidateIndexes = new TreeSet<>();

    /** Nothing is known of the entries up to {@code openingIndex}, so that is the first candidate. */
    MissedUpdates(long openingIndex) {
        candidateIndexes.add(openingIndex);
    }

    void addRecord(ChangeLogRecord record) {
        while (candidateIndexes.size() > 1) {
            candidateIndexes.removeFirst();
        }
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            if (isCandidate(record.getEntry(index))) {
                candidateIndexes.add(index);
            }
        }
    }

    /** Returns the last candidate below {@code index}, or an upper bound of it for an entry before the latest batch. */
    long findCandidateBefore(long index) {
        return Objects.requireNonNullElse(candidateIndexes.lower(index), index - 1);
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
