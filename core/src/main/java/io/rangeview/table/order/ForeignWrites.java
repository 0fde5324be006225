package io.rangeview.table.order;

import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.recent.EvictedPositions;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Finds the last {@linkplain RecentWrite#isForeignTo foreign} write that a write follows in its partition. No log orders a late
 * batch's overtake with the writes of its other partitions. But the batch was issued before its overtake, so it may precede that
 * if it follows no foreign write since its issue. Its client's earlier writes to its rows must then precede the overtake too.
 */
final class ForeignWrites {
    private final RecentWrite incoming;
    private final List<RecentWrite> predecessors;
    private final EvictedPositions evicted;

    /** What the write, and the earlier ones that it must follow, change. */
    private final Long2LongHashMap writtenMasksByRow = new Long2LongHashMap(0);

    /** @param predecessors the writes that may take effect before {@code incoming}, roughly in their order */
    ForeignWrites(RecentWrite incoming, List<RecentWrite> predecessors, EvictedPositions evicted) {
        this.incoming = incoming;
        this.predecessors = predecessors;
        this.evicted = evicted;
    }

    /** Returns the {@linkplain LogPosition#decisionMicros decision time} of the last foreign write to the cells of the write, or of the earlier writes that it must follow; or 0. */
    long findForeignMicros() {
        long micros = Math.max(evicted.getForeignMicros(incoming), evicted.getConditionMicros(incoming));
        addRows(incoming);
        boolean hasGrown;
        do {
            hasGrown = false;
            for (RecentWrite other : predecessors.reversed()) {
                if (other.isForeignTo(incoming)) {
                    micros = usesCell(other) ? Math.max(micros, other.getDecisionMicros()) : micros;
                } else if (other.timestampMicros() <= incoming.timestampMicros() && sharesRow(other)) {
                    LogPosition position = other.position();
                    micros = position == null ? micros : Math.max(micros, position.foreignMicros());
                    hasGrown |= addRows(other);
                }
            }
        } while (hasGrown);
        return micros;
    }

    /** Returns the time of the last condition whose result the write could have changed, or 0. */
    long findConditionMicros() {
        long micros = evicted.getConditionMicros(incoming);
        for (RecentWrite other : predecessors) {
            micros = other.mayBeInvalidatedBy(incoming) ? Math.max(micros, other.getApplyMicros()) : micros;
        }
        return micros;
    }

    /** Returns whether that has added a cell. */
    private boolean addRows(RecentWrite write) {
        boolean hasGrown = false;
        for (RowAccess row : write.rows()) {
            long oldMask = writtenMasksByRow.get(row.rowHash());
            if ((row.writtenMask() & ~oldMask) != 0) {
                writtenMasksByRow.put(row.rowHash(), oldMask | row.writtenMask());
                hasGrown = true;
            }
        }
        return hasGrown;
    }

    private boolean sharesRow(RecentWrite write) {
        return write.rows().stream().anyMatch(row -> getWrittenMask(row) != 0);
    }

    private boolean usesCell(RecentWrite write) {
        return write.rows().stream().anyMatch(row -> (getWrittenMask(row) & row.getUsedMask()) != 0);
    }

    private long getWrittenMask(RowAccess row) {
        return row.rowHash() == RowAccess.ANY_ROW
                ? -1
                : writtenMasksByRow.get(row.rowHash()) | writtenMasksByRow.get(RowAccess.ANY_ROW);
    }
}
