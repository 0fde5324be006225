package io.rangeview.table.edit;

import static io.rangeview.table.row.ListEdit.IS_IDEMPOTENT;
import static io.rangeview.table.row.ListEdit.IS_SUMMARY;

import io.rangeview.table.row.ListEdit;
import io.rangeview.table.row.ListHistory;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ListEdit}s of one list. They last as long as a tombstone. To bound their size, old ones merge into one summary for each
 * writer, and old summaries into one for all writers. A summary refuses more writes than its edits would, and never fewer.
 */
final class ListEditLog {
    static final int MAX_WRITER_SUMMARY_COUNT = 64;
    static final int MAX_DETAIL_BYTES = 16 << 10;
    static final long MAX_DETAIL_AGE_MICROS = TimeUnit.SECONDS.toMicros(30);

    private static final int EDIT_BYTES = 26;

    /** The least recently merged comes first. The summary for all writers has a stamp without a writer. */
    private final List<ListEdit> summaries = new ArrayList<>(0);

    private final List<ListEdit> details = new ArrayList<>(1);
    private long purgeSeconds;

    void loadEdits(ListHistory history, long leaderTimeMicros) {
        if (history.purgeSeconds() > TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros)) {
            purgeSeconds = history.purgeSeconds();
            history.edits().forEach(edit -> (edit.hasAnyFlag(IS_SUMMARY) ? summaries : details).add(edit));
        }
    }

    /** Returns the edits that the writer of {@code order} may have issued after it. */
    List<ListEdit> listLaterEdits(WriteOrder order) {
        return listEdits().stream()
                .filter(edit -> getWriterBits(edit) == 0
                        ? edit.hasAnyFlag(IS_SUMMARY) && order.mayBeOvertakenBy(order.getLogMicros(edit.stamp()))
                        : order.isBeforeOwnWrite(edit.stamp()))
                .toList();
    }

    /** Returns the removals of the writers other than that of {@code ownStamp}. */
    List<ListEdit> listOtherEdits(Stamp ownStamp) {
        return listEdits().stream()
                .filter(edit -> edit.hasAnyFlag(ListEdit.REMOVES_VALUES | ListEdit.DELETES_INDEX)
                        && getWriterBits(edit) != StampOrigin.getWriterBits(ownStamp.origin()))
                .toList();
    }

    boolean hasUnorderedEdit(WriteOrder order) {
        return listEdits().stream().anyMatch(edit -> order.isUnorderedWithOwnWrite(edit.stamp()));
    }

    /** Returns whether an idempotent edit has the writer, the timestamp and the hash of {@code attempt}. */
    boolean containsAttempt(ListEdit attempt) {
        return listEdits().stream()
                .anyMatch(edit -> edit.hasAnyFlag(IS_IDEMPOTENT)
                        && edit.hash() == attempt.hash()
                        && hasWriterAndTimestamp(edit, attempt.stamp()));
    }

    /** Returns whether an edit with a matching stamp has removed elements. */
    boolean hasRemoval(Predicate<Stamp> isMatch) {
        return listEdits().stream()
                .anyMatch(edit -> edit.hasAnyFlag(ListEdit.REMOVES_VALUES | ListEdit.DELETES_INDEX)
                        && isMatch.test(edit.stamp()));
    }

    /** A writer that gives different edits one timestamp has a coarse clock, so its next equal edit is deliberate. */
    void forgetAttempts(Stamp stamp) {
        for (List<ListEdit> edits : List.of(summaries, details)) {
            edits.replaceAll(
                    edit -> hasWriterAndTimestamp(edit, stamp) ? edit.withFlags(edit.flags() & ~IS_IDEMPOTENT) : edit);
        }
    }

    void addEdit(ListEdit newEdit, long leaderTimeMicros) {
        purgeSeconds = TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros) + Stamp.TOMBSTONE_LIFETIME_SECONDS;
        details.add(newEdit);
        int byteCount = details.stream().mapToInt(ListEditLog::estimateBytes).sum();
        while (byteCount > MAX_DETAIL_BYTES
                || getLogMicros(details.getFirst(), leaderTimeMicros) < leaderTimeMicros - MAX_DETAIL_AGE_MICROS) {
            ListEdit edit = details.removeFirst();
            byteCount -= estimateBytes(edit);
            summaries.add(mergeEdits(removeSummary(getWriterBits(edit)), edit, leaderTimeMicros));
        }
        while (summaries.size() > MAX_WRITER_SUMMARY_COUNT) {
            ListEdit sharedSummary = removeSummary(0);
            ListEdit oldest = summaries.removeFirst();
            Stamp stamp = new Stamp(
                    oldest.stamp().micros(),
                    StampOrigin.createOrigin(0, getLogMicros(oldest, leaderTimeMicros)),
                    0,
                    false);
            summaries.addFirst(mergeEdits(
                    sharedSummary,
                    new ListEdit(stamp, oldest.flags(), 0, oldest.barrierMicros(), List.of()),
                    leaderTimeMicros));
        }
    }

    void removeMatchingEdits(Predicate<Stamp> isRemoved) {
        summaries.removeIf(edit -> isRemoved.test(edit.stamp()));
        details.removeIf(edit -> isRemoved.test(edit.stamp()));
    }

    ListHistory buildHistory(int prependedCount, List<ListHistory.Insertion> insertions) {
        List<ListEdit> edits = listEdits();
        return new ListHistory(prependedCount, insertions, edits, edits.isEmpty() ? 0 : purgeSeconds);
    }

    private List<ListEdit> listEdits() {
        if (summaries.isEmpty()) {
            return details;
        }
        List<ListEdit> edits = new ArrayList<>(summaries);
        edits.addAll(details);
        return edits;
    }

    private @Nullable ListEdit removeSummary(long writerBits) {
        for (int index = 0; index < summaries.size(); index++) {
            if (getWriterBits(summaries.get(index)) == writerBits) {
                return summaries.remove(index);
            }
        }
        return null;
    }

    private static ListEdit mergeEdits(@Nullable ListEdit summary, ListEdit edit, long nowMicros) {
        ListEdit other = summary == null ? edit : summary;
        ListEdit highest = other.stamp().micros() > edit.stamp().micros() ? other : edit;
        ListEdit newest = getLogMicros(other, nowMicros) > getLogMicros(edit, nowMicros) ? other : edit;
        return new ListEdit(
                new Stamp(highest.stamp().micros(), newest.stamp().origin(), 0, false),
                ((other.flags() | edit.flags()) & ~IS_IDEMPOTENT) | highest.flags() | IS_SUMMARY,
                highest.hash(),
                Math.max(other.barrierMicros(), edit.barrierMicros()),
                List.of());
    }

    private static boolean hasWriterAndTimestamp(ListEdit edit, Stamp stamp) {
        return edit.stamp().micros() == stamp.micros()
                && getWriterBits(edit) == StampOrigin.getWriterBits(stamp.origin());
    }

    private static long getWriterBits(ListEdit edit) {
        return StampOrigin.getWriterBits(edit.stamp().origin());
    }

    private static long getLogMicros(ListEdit edit, long nowMicros) {
        return StampOrigin.getLogMicros(edit.stamp().origin(), nowMicros);
    }

    private static int estimateBytes(ListEdit edit) {
        return EDIT_BYTES + Long.BYTES * edit.removedHashes().size();
    }
}
