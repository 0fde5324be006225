package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.image.ImageKeys;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tracks the base ranges in which an injected fault has changed a replica. Only those may require {@code recover-range --keep}. */
public final class RangeDrift {
    private final RangeLayout layout;
    private final BitSet driftedRanges = new BitSet();
    private final BitSet overriddenRanges = new BitSet();
    private final Map<Position, StoredChain> firstChains = new HashMap<>();
    private boolean isComparingChains;

    private record Position(int range, long index) {}

    private record StoredChain(long chain, boolean isSkipInjected) {}

    RangeDrift(RangeLayout layout) {
        this.layout = layout;
    }

    /** A skip hits the next write of any range, so only the delta chains show which range has drifted. */
    void startComparingChains() {
        isComparingChains = true;
    }

    public void recordDamagedBaseRows(List<Integer> ranges) {
        ranges.forEach(driftedRanges::set);
    }

    void recordBaseWrites(Machine machine, WriteSet writes) {
        if (!isComparingChains) {
            return;
        }
        for (WriteSet.Operation operation : writes.getOperations()) {
            if (operation instanceof WriteSet.Put put
                    && put.family() == Family.CHANGE_LOG
                    && !ImageKeys.isImageKey(put.key())) {
                int range = layout.getRange(new ByteReader(put.key()).readLong() ^ Long.MIN_VALUE);
                compareChains(range, ChangeLogRecord.decode(put.value()), machine.isSkipInjected());
            }
        }
    }

    /** Throws an {@link AssertionError} unless {@code range} has drifted. All faults have ended, so one override must suffice. */
    public void recordOverride(int range, String description) {
        if (!driftedRanges.get(range)) {
            throw new AssertionError(
                    description + ", but no replica of it has drifted; the drifted ranges are " + driftedRanges);
        }
        if (overriddenRanges.get(range)) {
            throw new AssertionError(description + ", but it was already overridden");
        }
        overriddenRanges.set(range);
    }

    private void compareChains(int range, ChangeLogRecord record, boolean isSkipInjected) {
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            long chain = record.getChain(index);
            StoredChain first =
                    firstChains.putIfAbsent(new Position(range, index), new StoredChain(chain, isSkipInjected));
            if (first != null && first.chain() != chain && (first.isSkipInjected() || isSkipInjected)) {
                driftedRanges.set(range);
            }
        }
    }
}
