package io.rangeview.replication;

import io.rangeview.raft.RaftOptions;
import io.rangeview.runtime.ShardRuntime;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** What the groups of one {@link RaftHost} share. */
record HostContext(
        ShardRuntime runtime,
        NodeAvailability availability,
        RaftOptions options,
        Supplier<DiskEvidence> diskEvidence,
        boolean isDiskNeverRestored,
        Outbox outbox,
        TurnScheduler scheduler,
        EntryBudget entryBudget,
        BackgroundLoads backgroundLoads,
        IntConsumer leadershipListener) {}
