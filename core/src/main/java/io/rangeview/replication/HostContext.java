package io.rangeview.replication;

import io.rangeview.raft.RaftOptions;
import io.rangeview.runtime.ShardRuntime;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What the groups of one {@link RaftHost} share. */
record HostContext(
        ShardRuntime runtime,
        NodeAvailability availability,
        RaftOptions options,
        Supplier<DiskEvidence> diskEvidence,
        boolean isDiskNeverRestored,
        IntSupplier featureVersion,
        Outbox outbox,
        TurnScheduler scheduler,
        HedgeTimer hedgeTimer,
        EntryBudget entryBudget,
        BackgroundLoads backgroundLoads,
        ReplacementLogLimit replacementLogLimit,
        IntConsumer leadershipListener) {}
