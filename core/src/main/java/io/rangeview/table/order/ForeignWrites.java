package io.rangeview.table.order;

import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.recent.EvictedPositions;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * Finds the last {@linkplain RecentWrite#isForeignTo foreign} write that a write follows in its partition. No log orders a late
 * batch's overtake with the writes of its other partitions. But the batch was issued before its overtake, so it may precede that
 * if it follows no foreign write since its issue. Its client's earlier writes to its rows must then precede the overtake too.
 */
final class ForeignWrites {
    private final RecentWrite incoming;
    private final List<RecentWrite> predecessors;
    private final EvictedPositions evicted;
    private final LongHashSet rowHashes = new LongHashSet();

    /** @param predecessors the writes that may take effect before {@code incoming}, roughly in their order */
    ForeignWrites(RecentWrite incoming, List<RecentWrite> predecessors, EvictedPositions evicted) {
        this.incoming = incoming;
        this.predecessors = predecessors;
        this.evicted = evicted;
    }

    /** Returns the time of the last foreign write to the rows of the write, or of the earlier writes that it must follow; or 0. */
    long findForeignMicros() {
        long micros = Math.max(evicted.getForeignMicros(incoming), evicted.getConditionMicros(incoming));
        addRows(incoming);
        int rowCount;
        do {
            rowCount = rowHashes.size();
            for (RecentWrite other : predecessors.reversed()) {
                if (other.isForeignTo(incoming)) {
                    micros = sharesRow(other) ? Math.max(micros, other.getApplyMicros()) : micros;
                } else if (other.timestampMicros() <= incoming.timestampMicros() && sharesRow(other)) {
                    LogPosition position = other.position();
                    micros = position == null ? micros : Math.max(micros, position.foreignMicros());
                    addRows(other);
                }
            }
        } while (rowHashes.size() > rowCount);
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

    private void addRows(RecentWrite write) {
        write.rows().forEach(row -> rowHashes.add(row.rowHash()));
    }

    private boolean sharesRow(RecentWrite write) {
        for (RowAccess row : write.rows()) {
            if (row.rowHash() == RowAccess.ANY_ROW
                    || rowHashes.contains(row.rowHash())
                    || rowHashes.contains(RowAccess.ANY_ROW)) {
                return true;
            }
        }
        return false;
    }
}
