package io.rangeview.replication;

import io.rangeview.raft.RaftOptions;
import io.rangeview.replication.audit.DiskAudit;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.function.IntConsumer;

/** What the groups of one {@link RaftHost} share. */
record HostContext(
        ShardRuntime runtime,
        Transport transport,
        RaftOptions options,
        DiskAudit audit,
        Outbox outbox,
        TurnScheduler scheduler,
        IntConsumer leadershipListener) {}
