package io.rangeview.flow;

/**
 * Which work a node's shard takes. Its position is its encoding in a {@link LoadReport}.
 *
 * <pre>
 * REPLAYING  -> WARMING_UP   it has caught up after a start under load
 * REPLAYING  -> SERVING      it has caught up otherwise
 * WARMING_UP -> SERVING      its {@link ServiceRamp} has ended
 * WARMING_UP, SERVING -> REPLAYING   it returns from a pause or a partition
 * any        -> STOPPING     a planned stop
 * </pre>
 */
public enum NodePhase {
    SERVING,
    /** It applies its log, and what it has missed. */
    REPLAYING,
    /** It takes a growing share of its work while the JIT compiler optimizes its code. */
    WARMING_UP,
    /** It hands its work over. */
    STOPPING;

    /** Returns whether reads, feeds and leaderships avoid the shard, and its view lag does not count. */
    public boolean isOutOfService() {
        return this == REPLAYING || this == STOPPING;
    }
}
