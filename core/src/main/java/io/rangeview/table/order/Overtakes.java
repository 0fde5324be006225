package io.rangeview.table.order;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.recent.EvictedWrites;
import io.rangeview.table.transaction.LockSet;
import java.util.function.Supplier;

/**
 * Recognizes the writes that make {@code incoming} late: later ones of its client to one of its rows, and its other attempts.
 *
 * @param arrivalMicros the leader's time at which a part was prepared, or {@link Long#MAX_VALUE}
 * @param keys those of {@code incoming}
 */
record Overtakes(RecentWrite incoming, WriteTimestamp timestamp, long arrivalMicros, Supplier<LockSet> keys) {
    /** A higher timestamp in the same cells counts even if the client's clock may have stepped back. */
    boolean isOvertake(RecentWrite other) {
        return other.hasWriterOf(incoming)
                && other.timestampMicros() >= incoming.timestampMicros()
                && other.proposalMicros() >= EvictedWrites.getEarliestOvertakeMicros(incoming, timestamp.issueTime())
                && (other.overtakes(incoming) || (other.mayShareRowWith(incoming) && isCertainOvertake(other)))
                && !deletesOnlyOtherRows(other);
    }

    /** The rows of a record cannot tell that, because they are hashes. */
    boolean deletesOnlyOtherRows(RecentWrite other) {
        LogPosition position = other.position();
        KeyRange deletedKeys = position == null ? null : position.deletedKeys();
        return deletedKeys != null
                && !other.hasIdentityOf(incoming)
                && !keys.get().overlapsKeys(deletedKeys);
    }

    /** Returns whether {@code other}, which has the same writer, cannot have been acknowledged before the write's issue. */
    boolean isCertainOvertake(RecentWrite other) {
        long gapMicros = other.timestampMicros() - incoming.timestampMicros();
        return (gapMicros > 0 || mayBeAttempt(other))
                && (other.getApplyMicros() >= arrivalMicros
                        || timestamp.issueTime().isConcurrentWith(other.getApplyMicros(), gapMicros));
    }

    boolean mayBeAttempt(RecentWrite other) {
        return other.hasIdentityOf(incoming)
                && (timestamp.identifiesWrite() || other.valueHash() == incoming.valueHash());
    }
}
