package io.rangeview.flow;

/**
 * Which work a node's shard takes. Its position is its encoding in a {@link LoadReport}.
 *
 * <pre>
 * REPLAYING, RETURNING -> WARMING_UP   it has caught up under load, and its code is cold
 * REPLAYING, RETURNING -> SERVING      it has caught up otherwise
 * WARMING_UP           -> SERVING      its {@link ServiceRamp} has ended
 * WARMING_UP, SERVING  -> RETURNING    a pause or a partition has ended
 * any                  -> STOPPING     a planned stop
 * </pre>
 */
public enum NodePhase {
    SERVING,
    /** It applies its log, and what it has missed. */
    REPLAYING,
    /** It takes a growing share of its work while the JIT compiler optimizes its code. */
    WARMING_UP,
    /** It hands its work over. */
    STOPPING,
    /** It applies what it has missed during a pause or a partition. Unlike a replaying node, it has clients. */
    RETURNING;

    /** Returns whether reads, feeds and leaderships avoid the shard, and its view lag does not count. */
    public boolean isOutOfService() {
        return this == REPLAYING || this == STOPPING || this == RETURNING;
    }
}
