package io.rangeview.replication;

import io.rangeview.raft.SyncPoint;
import io.rangeview.replication.audit.DiskAudit;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Stage;
import io.rangeview.storage.log.RaftLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs once per loop turn, after the pending input, for the groups that have work: flushes them, sends one batch per
 * peer, requests one log sync, and only then calls their state machines.
 *
 * <p>While a sync is in progress, another turn follows soon. Commit indexes then wait for other messages to the same
 * peer, until the next sync or tick at the latest. That saves a system call and a wake-up without a timer.
 */
final class TurnScheduler {
    private record PendingSync(HostedGroup group, SyncPoint point) {}

    private final ShardRuntime runtime;
    private final RaftLog raftLog;
    private final Outbox outbox;
    private final DiskAudit audit;
    private final CoalescedTask turnTask;
    private List<HostedGroup> scheduledGroups = new ArrayList<>();
    private List<HostedGroup> runningGroups = new ArrayList<>();
    private int unfinishedSyncCount;
    private boolean areCommitsDue;

    TurnScheduler(ShardRuntime runtime, RaftLog raftLog, Outbox outbox, DiskAudit audit) {
        this.runtime = runtime;
        this.raftLog = raftLog;
        this.outbox = outbox;
        this.audit = audit;
        turnTask = new CoalescedTask(runtime.loop(), this::runTurn);
    }

    /** Adds a group that is not scheduled yet. */
    void scheduleGroup(HostedGroup group) {
        scheduledGroups.add(group);
        turnTask.requestRun();
    }

    void requestTurn() {
        turnTask.requestRun();
    }

    /** Requests a turn that also sends the deferred commit indexes. */
    void requestTurnWithCommits() {
        areCommitsDue = true;
        turnTask.requestRun();
    }

    private void runTurn() {
        List<HostedGroup> groups = scheduledGroups;
        scheduledGroups = runningGroups;
        runningGroups = groups;
        if (!audit.isDiskOld()) {
            flushGroups(groups);
            for (HostedGroup group : groups) {
                group.notifyStateMachine();
            }
        }
        groups.clear();
    }

    private void flushGroups(List<HostedGroup> groups) {
        List<PendingSync> pendingSyncs = new ArrayList<>();
        for (HostedGroup group : groups) {
            SyncPoint point = group.flush();
            if (point != null) {
                pendingSyncs.add(new PendingSync(group, point));
            }
        }
        outbox.sendBatches(unfinishedSyncCount > 0 && !areCommitsDue);
        areCommitsDue = false;
        if (!pendingSyncs.isEmpty()) {
            unfinishedSyncCount++;
            long requestNanos = runtime.getNowNanos();
            raftLog.requestSync(runtime.loop(), () -> handleSync(pendingSyncs, requestNanos));
        }
    }

    private void handleSync(List<PendingSync> pendingSyncs, long requestNanos) {
        runtime.loop().recordStage(Stage.LOG_SYNC, runtime.getNowNanos() - requestNanos);
        unfinishedSyncCount--;
        requestTurnWithCommits();
        audit.handleSync(); // First, so that the acknowledgements carry the count of their own sync.
        for (PendingSync pendingSync : pendingSyncs) {
            pendingSync.group().handleSync(pendingSync.point());
        }
    }
}
