package io.rangeview.node;

import java.util.List;
import java.util.Map;

/**
 * The state of one node's replicas, as JSON for the admin API. Counts start at zero with each start of the node.
 *
 * @param replicas this node's base replicas, by ascending range
 * @param views by ascending view id
 */
public record NodeStatus(
        long nodeId,
        long metadataVersion,
        List<Replica> replicas,
        List<View> views,
        Map<String, Long> counters,
        long diskBytes) {

    /**
     * One base replica.
     *
     * @param isServing false while it is restoring, or is unverified after a restart
     * @param isRestoring whether it is drifted or is copying a snapshot
     * @param leaderId 0 if it knows no leader
     */
    public record Replica(
            int range, boolean isServing, boolean isRestoring, long leaderId, long appliedIndex, long commitIndex) {}

    /**
     * This node's replicas of one view.
     *
     * @param readableRanges the view ranges that are complete and fresh
     * @param oldestProofAgeMillis an upper bound of the lag of the complete ranges; 0 if there are none
     * @param taskCount the number of base ranges
     * @param finishedTaskCount base ranges whose segments are all complete and flushed
     * @param omittedRows the primary keys of base rows whose view key is too long, as far as this node's scans found them
     */
    public record View(
            int viewId,
            int heldRangeCount,
            List<Integer> readableRanges,
            long oldestProofAgeMillis,
            int taskCount,
            int finishedTaskCount,
            List<String> omittedRows) {}
}
