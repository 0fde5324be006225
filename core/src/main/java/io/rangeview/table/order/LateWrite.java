package io.rangeview.table.order;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.edit.Overtake;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Places a late write just before its first overtake, by {@link LogPosition#orderIndex}, so that no clock decides what it loses to.
 *
 * @param followingWrites the applied writes of the partition that it precedes, in log order
 */
record LateWrite(Overtakes overtakes, long orderIndex, List<RecentWrite> followingWrites) {
    /**
     * Returns null if no write overtakes the incoming one, or if the position of a write is unknown.
     *
     * @param writes those of the partition, from the first with the writer and at least the timestamp of the incoming one
     */
    static @Nullable LateWrite findLateWrite(Overtakes overtakes, List<RecentWrite> writes) {
        long orderIndex = Long.MAX_VALUE;
        for (RecentWrite other : writes) {
            if (other.position() == null) {
                return null;
            }
            orderIndex = overtakes.isOvertake(other)
                    ? Math.min(orderIndex, other.position().orderIndex())
                    : orderIndex;
        }
        if (orderIndex == Long.MAX_VALUE) {
            return null;
        }
        List<RecentWrite> followingWrites = new ArrayList<>();
        for (RecentWrite other : writes) {
            long otherIndex = requireNonNull(other.position()).orderIndex();
            // The writes with one index have one writer.
            boolean follows = otherIndex == orderIndex
                    ? other.timestampMicros() >= overtakes.incoming().timestampMicros()
                    : otherIndex > orderIndex;
            if (follows && !other.rows().isEmpty()) {
                followingWrites.add(other);
            }
        }
        return new LateWrite(overtakes, orderIndex, followingWrites);
    }

    /** Returns the hashes, as in {@link Overtake#laterWriteHashes}, of the stamps that the write must not replace. */
    List<Long> hashForeignStamps() {
        List<Long> hashes = new ArrayList<>();
        for (RecentWrite other : followingWrites) {
            if (other.writerId() == 0 || other.hasFlag(LogPosition.IS_CONDITIONAL)) {
                hashes.add(Overtake.hashPart(0, other.proposalMicros()));
            }
            if (other.writerId() != 0 && !other.hasWriterOf(overtakes.incoming())) {
                hashes.add(Overtake.hashPart(other.writerId(), other.timestampMicros()));
            }
        }
        return hashes;
    }

    /** Returns whether a later batch may move a part before which this write stands, and with it this write, before a foreign one. */
    boolean mayMoveWithBatch() {
        return followingWrites.stream()
                .anyMatch(other -> other.hasFlag(LogPosition.IS_PART) && !isBoundTogether(other));
    }

    /** Returns whether {@code part} follows all that this write follows, or is another client's and can never precede the overtake. */
    private boolean isBoundTogether(RecentWrite part) {
        RecentWrite incoming = overtakes.incoming();
        return incoming.hasSingleRow()
                && (part.hasWriterOf(incoming)
                        ? incoming.isOverwrittenBy(part.rows())
                        : followingWrites.stream()
                                .anyMatch(other -> overtakes.isOvertake(other) && other.mayConflictWith(part)));
    }

    /**
     * Returns why the write cannot precede the following ones, or null.
     *
     * @param merged the write, as it affects the existence of its rows at its position
     * @param isSuperseded whether a later write of its client covers it
     */
    @Nullable
    String findConflict(RecentWrite merged, boolean isSuperseded) {
        RecentWrite incoming = overtakes.incoming();
        if (followingWrites.stream().anyMatch(overtakes::mayBeAttempt)) {
            // The following writes have seen its effect.
            return isSuperseded ? null : findUnorderedWrite();
        }
        for (RecentWrite other : followingWrites) {
            if (other.mayBeInvalidatedBy(merged)) {
                return "a condition has read its cells";
            }
            if (isSuperseded && overtakes.isOvertake(other) && other.covers(incoming)) {
                return null;
            }
        }
        // That write would have to precede the overtake too, but has replaced what followed it.
        boolean followsEarlierWrite = followingWrites.stream()
                .anyMatch(other -> !other.isForeignTo(incoming)
                        && other.timestampMicros() < incoming.timestampMicros()
                        && other.mayShareRowWith(incoming));
        return followsEarlierWrite && followingWrites.stream().anyMatch(other -> other.isForeignTo(incoming))
                ? "an earlier write of that client and a write of another have reached its partition"
                : findUnorderedWrite();
    }

    private @Nullable String findUnorderedWrite() {
        RecentWrite incoming = overtakes.incoming();
        for (RecentWrite other : followingWrites) {
            if (other.hasExplicitTimestamp() && other.mayConflictWith(incoming)) {
                return "a write with USING TIMESTAMP has changed its cells";
            }
            if (other.hasFlag(LogPosition.IS_UNCERTAIN)
                    && other.isForeignTo(incoming)
                    && other.mayConflictWith(incoming)) {
                return "a delayed write of another client has changed its cells";
            }
        }
        return null;
    }
}
