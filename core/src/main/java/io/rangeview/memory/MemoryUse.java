package io.rangeview.memory;

/**
 * The leaves of the {@link MemoryAccounts}, each with its guarantee and its maximum in percent of the root. The maxima add up to far
 * more than the root, which bounds their sum.
 */
public enum MemoryUse {
    LOG_CACHE(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.EVICT, 2, 15),
    LOADED_ENTRIES(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.WAIT, 1, 7.5),
    SCHEMA_PROPOSALS(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.WAIT, 1, 3.75),
    APPLY_TASKS(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.WAIT, 2, 22.5),
    /** Needs no guarantee: the maximum fixes the number of permits, whatever other accounts hold. */
    LARGE_ENTRIES(Group.REPLICATION, Scope.NODE, Reaction.WAIT, 0, 35),
    UNVERIFIED_DELTAS(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.REFUSE, 3, 15),
    ARCHIVED_DELTAS(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.EVICT, 2, 15),
    OUTGOING_FRAMES(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.REFUSE, 3, 30),
    INCOMING_FRAMES(Group.REPLICATION, Scope.SHARD_QUEUE, Reaction.WAIT, 2, 15),

    CATCH_UP_READERS(Group.MAINTENANCE, Scope.SHARD_QUEUE, Reaction.WAIT, 4, 30),
    OVERSIZED_CHUNKS(Group.MAINTENANCE, Scope.NODE, Reaction.WAIT, 0, 15),
    /** The large records of image logs, from their read by a snapshot until its receiver has stored them. */
    TRANSFERRED_IMAGES(Group.MAINTENANCE, Scope.NODE, Reaction.WAIT, 0, 15),
    STAGED_ROWS(Group.MAINTENANCE, Scope.SHARD, Reaction.WAIT, 1, 30),
    TRANSFER_CHUNKS(Group.MAINTENANCE, Scope.SHARD, Reaction.WAIT, 0.5, 30),
    SNAPSHOT_CHANGES(Group.MAINTENANCE, Scope.SHARD_QUEUE, Reaction.WAIT, 0.5, 15),
    BACKUP_READERS(Group.MAINTENANCE, Scope.NODE, Reaction.WAIT, 0, 45),

    WRITE_PLANS(Group.WRITES, Scope.NODE, Reaction.WAIT, 2, 45),
    WAITING_STATEMENTS(Group.WRITES, Scope.NODE, Reaction.REFUSE, 2, 11.25),
    /** Only counts: the size of the largest write is its limit. */
    CHUNKED_ROWS(Group.WRITES, Scope.NODE, Reaction.REFUSE, 0, 15),
    WRITE_REQUESTS(Group.WRITES, Scope.SHARD_QUEUE, Reaction.REFUSE, 3, 15),
    WRITE_PROPOSALS(Group.WRITES, Scope.SHARD_QUEUE, Reaction.REFUSE, 3, 15),

    CACHED_STATEMENTS(Group.READS, Scope.NODE, Reaction.EVICT, 0, 30),
    READ_PLANS(Group.READS, Scope.NODE, Reaction.WAIT, 1, 30),
    READ_REQUESTS(Group.READS, Scope.SHARD_QUEUE, Reaction.REFUSE, 2, 15),
    PARTITION_READS(Group.READS, Scope.SHARD_QUEUE, Reaction.REFUSE, 2, 15),
    SCAN_READS(Group.READS, Scope.SHARD_QUEUE, Reaction.WAIT, 0.5, 7.5),
    READ_AHEAD_RESULTS(Group.READS, Scope.NODE, Reaction.EVICT, 0.5, 15),
    BUCKET_RESULTS(Group.READS, Scope.NODE, Reaction.WAIT, 1, 15),
    LARGE_BUCKET_READS(Group.READS, Scope.NODE, Reaction.WAIT, 0, 15),
    REFERENCED_VALUES(Group.READS, Scope.NODE, Reaction.WAIT, 2, 30),
    /** Large values that a view snapshot may reference after their replacement. */
    SHORT_LIVED_VALUES(Group.READS, Scope.NODE, Reaction.EVICT, 0, 15),
    WAITING_VIEW_ROWS(Group.READS, Scope.NODE, Reaction.REFUSE, 1, 15),
    /** Large results, from the request for them until they have arrived from another node. */
    REMOTE_REPLIES(Group.READS, Scope.NODE, Reaction.WAIT, 0, 45),
    /** The live rows that bring the snapshots of a cut to its cursors. */
    CUT_ROWS(Group.READS, Scope.NODE, Reaction.REFUSE, 0, 30),
    /** Long lists of a view's key changes, from the request for them until a page has evaluated them. */
    KEY_CHANGE_LISTS(Group.READS, Scope.NODE, Reaction.WAIT, 0, 15),
    /** The changed keys and the future expiries of the view partitions that have subscribers. */
    PARTITION_WATCHES(Group.READS, Scope.NODE, Reaction.EVICT, 0, 15),
    /** The subscription queries that wait for a change. */
    WAITING_SUBSCRIPTIONS(Group.READS, Scope.NODE, Reaction.REFUSE, 0, 15),
    MEDIUM_RESULTS(Group.READS, Scope.NODE, Reaction.REFUSE, 4, 45),
    /** Large rows while functions are applied to them. */
    DECODED_REPLIES(Group.READS, Scope.NODE, Reaction.REFUSE, 0, 45),
    /** Only counts: the part of a connection's unsent responses that exceeds both a page and the node's limit for them. */
    UNSENT_RESULTS(Group.READS, Scope.NODE, Reaction.REFUSE, 0, 45),
    LARGE_RESULTS(Group.READS, Scope.NODE, Reaction.REFUSE, 2, 45);

    /** The children of the root. No other group can take a group's guarantee, and its leaves share what exceeds their own. */
    public enum Group {
        REPLICATION(26),
        MAINTENANCE(6),
        WRITES(10),
        READS(16);

        final double guaranteedPercent;

        Group(double guaranteedPercent) {
            this.guaranteedPercent = guaranteedPercent;
        }
    }

    /** How many accounts a use has. */
    enum Scope {
        NODE,
        /** One for each shard, with an equal share. */
        SHARD,
        /** As {@link #SHARD}, but it does not grow with a large heap, because a longer queue only adds latency. */
        SHARD_QUEUE
    }

    /** What work does at the limit. The less that costs, the more of the root it leaves free for other uses. */
    enum Reaction {
        REFUSE(0),
        WAIT(8),
        EVICT(20);

        final double headroomPercent;

        Reaction(double headroomPercent) {
            this.headroomPercent = headroomPercent;
        }
    }

    final Group group;
    final Scope scope;
    final Reaction reaction;
    final double guaranteedPercent;
    final double maxPercent;

    MemoryUse(Group group, Scope scope, Reaction reaction, double guaranteedPercent, double maxPercent) {
        this.group = group;
        this.scope = scope;
        this.reaction = reaction;
        this.guaranteedPercent = guaranteedPercent;
        this.maxPercent = maxPercent;
    }

    public Group getGroup() {
        return group;
    }
}
