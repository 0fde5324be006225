package io.rangeview.table.order;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.OrderVote;
import io.rangeview.request.transaction.PartOrder;
import io.rangeview.request.transaction.PartOrder.OwnParts;
import io.rangeview.request.transaction.WriterTimes;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.recent.EvictedWrites;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.Intent;
import io.rangeview.table.transaction.PartitionQueue;
import java.util.ArrayList;
import java.util.List;

/** Derives the {@link OrderVote} of a part without conditions from the recent writes and the intents that precede it. */
public final class PartVoter {
    private final RangeState state;
    private final Intent part;
    private final WriteTimestamp timestamp;
    private final RecentWrite incoming;
    private final Overtakes overtakes;
    private final List<RecentWrite> predecessors = new ArrayList<>();
    private final List<RowAccess> overwritingRows = new ArrayList<>();
    private int flags;

    private PartVoter(RangeState state, Intent part) {
        this.state = state;
        this.part = part;
        this.timestamp = part.timestamp();
        this.incoming = requireNonNull(part.access());
        this.overtakes = new Overtakes(incoming, timestamp, incoming.getApplyMicros(), part::locks);
    }

    /** @param checkFlags those that the stored stamps have shown */
    public static OrderVote createVote(RangeState state, Intent part, int checkFlags) {
        return part.timestamp().source() == WriteTimestamp.Source.DRIVER
                ? new PartVoter(state, part).createVote(checkFlags)
                : OrderVote.NONE;
    }

    /** Returns the time of the prepare of {@code part} for each writer whose intents it may precede as a foreign write. */
    public static WriterTimes findForeignTimes(RangeState state, Intent part) {
        RecentWrite access = part.access();
        WriterTimes times = WriterTimes.NONE;
        for (Intent other :
                requireNonNull(state.getIntents().findQueue(part.partition())).listIntents()) {
            RecentWrite otherAccess = other.access();
            long writerId = other.timestamp().writerId();
            if (access != null
                    && otherAccess != null
                    && other.index() != part.index()
                    && writerId != 0
                    && times.getMicros(writerId) == 0
                    && access.isForeignTo(otherAccess)
                    && access.usesCellOf(otherAccess)) {
                times = times.mergeTimes(WriterTimes.ofWriter(writerId, state.getLeaderTimeMicros()));
            }
        }
        return times;
    }

    private OrderVote createVote(int checkFlags) {
        flags = checkFlags;
        long foreignMicros = requireNonNull(incoming.position()).foreignMicros();
        state.getRecentWrites().listWrites(incoming.partitionHash()).forEach(write -> addPredecessor(write, true));
        int appliedCount = predecessors.size();
        PartitionQueue queue = requireNonNull(state.getIntents().findQueue(part.partition()));
        long conditionMicros = 0;
        for (Intent intent : queue.listPrecedingIntents(part)) {
            RecentWrite access = intent.access();
            if (access == null && intent.locks().overlapsLocks(part.locks())) {
                // It was stored before feature version 7, and may be an overtake or a condition.
                boolean isLater = intent.timestamp().writerId() == timestamp.writerId()
                        && intent.timestamp().micros() >= timestamp.micros();
                flags |= isLater ? OrderVote.IS_LATE : 0;
                conditionMicros = state.getLeaderTimeMicros();
            } else if (access != null && access.partitionHash() == incoming.partitionHash()) {
                addPredecessor(describeIntent(intent, access), intent.getStage() == Intent.Stage.COMMITTED);
            }
        }
        EvictedWrites evicted = state.getRecentWrites().getEvictedWrites();
        if (evicted.findOvertakingBounds(incoming, timestamp.issueTime()) != null) {
            // Without a declaration, this is also the case for every write of the slower clock behind one address.
            flags |= OrderVote.HAS_EVICTED_SUCCESSOR
                    | (timestamp.identifiesWrite() ? OrderVote.IS_LATE | OrderVote.MAY_BE_DUPLICATE : 0);
        }
        flags |= incoming.isOverwrittenBy(overwritingRows) ? OrderVote.IS_OVERWRITTEN : 0;
        ForeignWrites foreignWrites = new ForeignWrites(incoming, predecessors, appliedCount, evicted.getPositions());
        return new OrderVote(
                flags,
                Math.max(foreignMicros, foreignWrites.findForeignMicros()),
                Math.max(conditionMicros, foreignWrites.findConditionMicros()),
                queue.hasOwnPartBefore(part, OwnParts.UNRESOLVED)
                        ? OwnParts.UNRESOLVED
                        : queue.hasOwnPartBefore(part, OwnParts.UNDECIDED) ? OwnParts.UNDECIDED : OwnParts.NONE);
    }

    /** Returns the record that {@code intent} would leave if it were applied now. */
    private RecentWrite describeIntent(Intent intent, RecentWrite access) {
        LogPosition position = requireNonNull(access.position());
        PartOrder order = intent.getPosition().order();
        long foreignMicros = Math.max(position.foreignMicros(), order == null ? 0 : order.foreignMicros());
        long nowMicros = Math.max(state.getLeaderTimeMicros(), incoming.getApplyMicros());
        return access.withEffect(nowMicros, false, intent.isOmitted() ? List.of() : access.rows())
                .withPosition(new LogPosition(
                        intent.index(),
                        nowMicros,
                        nowMicros,
                        foreignMicros,
                        position.flags(),
                        null,
                        position.deletedKeys(),
                        position.elementHashes()));
    }

    private void addPredecessor(RecentWrite other, boolean isCommitted) {
        predecessors.add(other);
        if (overtakes.mayBeAttempt(other) && !other.hasFlag(LogPosition.IS_REFUSED)) {
            flags |= OrderVote.IS_LATE | OrderVote.MAY_BE_DUPLICATE;
            flags |= isCommitted && timestamp.identifiesWrite() ? OrderVote.IS_DUPLICATE : 0;
        }
        if (overtakes.isOvertake(other)) {
            flags |= OrderVote.IS_LATE;
            if (isCommitted && overtakes.isCertainOvertake(other)) {
                overwritingRows.addAll(other.rows());
            }
        }
    }
}
