package io.rangeview.replication;

/**
 * Separates the range groups of nodes that have adopted different recoveries of the metadata. A leader with a recovered schema would
 * otherwise delete the rows of a survivor that knows a later one, before that survivor has found the recovery outdated. Only the shard's
 * event loop calls it.
 */
public interface RecoveryFence {
    RecoveryFence NONE = new RecoveryFence() {
        @Override
        public int getEpoch() {
            return 0;
        }

        @Override
        public boolean acceptsRangeMessages(int senderEpoch) {
            return true;
        }
    };

    /** Returns the metadata epoch that this node has adopted, which is 0 unless the metadata was ever recovered. */
    int getEpoch();

    /** Returns whether to handle the range messages of a batch that states {@code senderEpoch}, or 0 if it states none. */
    boolean acceptsRangeMessages(int senderEpoch);
}
