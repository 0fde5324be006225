package io.rangeview.replication.audit;

import io.rangeview.storage.log.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The recent starts of this node as its disk records them, each with the log's sync count at that start.
 *
 * <p>A start ended at the sync count with which the next one began. A version beyond that, or of a start that is not
 * listed, was never on this disk. Unlike a bare count, this stays detectable however long the old disk has run since.
 */
public final class StartHistory {
    public static final int MAX_STARTS = 32;

    /** One more than is read, so that a partly written start never overwrites a valid one. */
    private static final int SLOT_COUNT = MAX_STARTS + 1;

    /** Oldest first. The last is the current start. */
    private final List<DiskVersion> starts = new ArrayList<>();

    private final boolean isTruncated;

    /** Reads the history and adds the current start, which is durable after the log's next sync. */
    public StartHistory(RaftLog raftLog, NodeValueKeys keys, long incarnation) {
        Map<Long, Long> values = raftLog.getNodeValues();
        long startCount = values.getOrDefault(keys.getStartCountKey(), 0L);
        isTruncated = startCount > MAX_STARTS;
        for (long startNumber = Math.max(0, startCount - MAX_STARTS); startNumber < startCount; startNumber++) {
            int slot = (int) (startNumber % SLOT_COUNT);
            starts.add(new DiskVersion(
                    values.getOrDefault(keys.getStartIncarnationKey(slot), 0L),
                    values.getOrDefault(keys.getStartSyncCountKey(slot), 0L)));
        }
        starts.add(new DiskVersion(incarnation, raftLog.getSyncCountAtStart()));
        int slot = (int) (startCount % SLOT_COUNT);
        raftLog.saveNodeValue(keys.getStartIncarnationKey(slot), incarnation);
        raftLog.saveNodeValue(keys.getStartSyncCountKey(slot), raftLog.getSyncCountAtStart());
        raftLog.saveNodeValue(keys.getStartCountKey(), startCount + 1);
    }

    /** Returns whether this disk has passed through {@code version}. */
    public boolean contains(DiskVersion version) {
        if (version.incarnation() == starts.getLast().incarnation() || version.equals(DiskVersion.NONE)) {
            return true;
        }
        for (int index = starts.size() - 2; index >= 0; index--) {
            if (starts.get(index).incarnation() == version.incarnation()) {
                return version.syncCount() <= starts.get(index + 1).syncCount();
            }
        }
        return isTruncated && version.syncCount() <= starts.getFirst().syncCount();
    }
}
