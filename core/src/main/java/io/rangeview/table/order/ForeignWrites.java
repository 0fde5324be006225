package io.rangeview.table.order;

import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.recent.EvictedPositions;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the last {@linkplain RecentWrite#isForeignTo foreign} write that a write follows in its partition. No log orders a late
 * batch's overtake with the writes of its other partitions. But the batch was issued before its overtake, so it may precede that
 * if it follows no foreign write since its issue. Its client's earlier writes to its rows must then precede the overtake too.
 */
final class ForeignWrites {
    private final RecentWrite incoming;
    private final List<RecentWrite> predecessors;
    private final int appliedCount;
    private final EvictedPositions evicted;

    /** @param predecessors the writes that may take effect before {@code incoming}: {@code appliedCount} in log order, and then intents */
    ForeignWrites(RecentWrite incoming, List<RecentWrite> predecessors, int appliedCount, EvictedPositions evicted) {
        this.incoming = incoming;
        this.predecessors = predecessors;
        this.appliedCount = appliedCount;
        this.evicted = evicted;
    }

    /** Returns the {@linkplain LogPosition#decisionMicros decision time} of the last foreign write to the cells of the write, or of the earlier writes that it must follow; or 0. */
    long findForeignMicros() {
        long micros = Math.max(evicted.getForeignMicros(incoming), evicted.getConditionMicros(incoming));
        if (!mayRaiseForeignTime(micros)) {
            return micros;
        }
        WrittenCells allCells = new WrittenCells();
        BitSet ownIndexes = selectOwnPredecessors(allCells);
        // A conditional write is never backdated, so it precedes no write that was applied before it.
        WrittenCells laterCells = new WrittenCells();
        laterCells.addWrite(incoming);
        for (int index = ownIndexes.nextSetBit(appliedCount); index >= 0; index = ownIndexes.nextSetBit(index + 1)) {
            laterCells.addWrite(predecessors.get(index));
        }
        for (int index = predecessors.size() - 1; index >= 0; index--) {
            RecentWrite other = predecessors.get(index);
            if (ownIndexes.get(index)) {
                LogPosition position = other.position();
                micros = position == null ? micros : Math.max(micros, position.foreignMicros());
                laterCells.addWrite(other);
            } else if (other.isForeignTo(incoming)
                    && other.getDecisionMicros() > micros
                    && (other.hasFlag(LogPosition.IS_CONDITIONAL) ? laterCells : allCells).isUsedBy(other)) {
                micros = other.getDecisionMicros();
            }
        }
        return micros;
    }

    /** Returns false if no predecessor is, or has followed, a foreign write after {@code micros}, whatever its cells. */
    private boolean mayRaiseForeignTime(long micros) {
        for (RecentWrite other : predecessors) {
            LogPosition position = other.position();
            if (other.isForeignTo(incoming)
                    ? other.getDecisionMicros() > micros
                    : (position != null && position.foreignMicros() > micros)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the time of the last condition whose result the write could have changed, or 0. */
    long findConditionMicros() {
        long micros = evicted.getConditionMicros(incoming);
        for (RecentWrite other : predecessors) {
            micros = other.mayBeInvalidatedBy(incoming) ? Math.max(micros, other.getApplyMicros()) : micros;
        }
        return micros;
    }

    /** Returns the indexes of its client's earlier writes that the write must follow. Adds their cells and its own to {@code cells}. */
    private BitSet selectOwnPredecessors(WrittenCells cells) {
        BitSet indexes = new BitSet();
        cells.addWrite(incoming);
        boolean hasGrown;
        do {
            hasGrown = false;
            for (int index = predecessors.size() - 1; index >= 0; index--) {
                RecentWrite other = predecessors.get(index);
                if (!indexes.get(index)
                        && !other.isForeignTo(incoming)
                        && other.timestampMicros() <= incoming.timestampMicros()
                        && cells.sharesRowWith(other)) {
                    indexes.set(index);
                    hasGrown |= cells.addWrite(other);
                }
            }
        } while (hasGrown);
        return indexes;
    }
}
