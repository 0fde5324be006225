package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import java.util.ArrayList;
import java.util.List;

/** A state machine whose only state is its position. It checks entries and reads against the group's history. */
public final class TestReplica implements StateMachine {
    private static final long SNAPSHOT_PULL_NANOS = 400_000_000;
    private static final int MAX_FETCH_BYTES = 4096;

    public final RaftGroup group;
    final List<Long> readResults = new ArrayList<>();
    AppliedPosition applied;
    int startedReadCount;
    int snapshotCount;
    int leaderChangeCount;

    private final TestCluster cluster;
    private final TestNode node;
    private final int groupId;
    private final GroupHistory history;
    private boolean isPullingSnapshot;

    TestReplica(TestCluster cluster, TestNode node, int groupId, int epoch, AppliedPosition applied) {
        this.cluster = cluster;
        this.node = node;
        this.groupId = groupId;
        this.applied = applied;
        history = cluster.getHistory(groupId);
        group = node.getHost(groupId).openGroup(groupId, epoch, applied, this);
    }

    void startRead() {
        long minIndex = history.getLastIndex();
        startedReadCount++;
        group.requestReadIndex(readIndex -> {
            assertThat(readIndex == -1 || readIndex >= minIndex)
                    .as("read index %d covers index %d, which was applied before the read", readIndex, minIndex)
                    .isTrue();
            readResults.add(readIndex);
        });
    }

    @Override
    public void handleCommit() {
        List<Entry> entries = group.getCommittedEntries(applied.index(), MAX_FETCH_BYTES);
        while (!entries.isEmpty()) {
            for (Entry entry : entries) {
                assertThat(entry.index()).isEqualTo(applied.index() + 1);
                history.checkAppliedEntry(entry);
                applied = applied.advance(entry);
            }
            group.setAppliedIndex(applied.index());
            entries = group.getCommittedEntries(applied.index(), MAX_FETCH_BYTES);
        }
    }

    @Override
    public void handleLeaderChange() {
        leaderChangeCount++;
    }

    @Override
    public void handleSnapshotRequired(long minIndex) {
        AppliedPosition snapshot = cluster.findSnapshot(groupId, minIndex);
        if (snapshot != null && !isPullingSnapshot) {
            isPullingSnapshot = true;
            node.process.schedule(SNAPSHOT_PULL_NANOS, () -> restoreSnapshot(snapshot));
        }
    }

    @Override
    public void handleFlushRequired() {
        node.durablePositions.put(groupId, applied);
        group.setDurableIndex(applied.index());
    }

    private void restoreSnapshot(AppliedPosition snapshot) {
        isPullingSnapshot = false;
        snapshotCount++;
        applied = snapshot;
        node.durablePositions.put(groupId, snapshot);
        group.restoreFromSnapshot(snapshot);
    }
}
