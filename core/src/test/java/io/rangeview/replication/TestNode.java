package io.rangeview.replication;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.storage.CorruptionException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One simulated machine with a {@link RaftHost} per shard. It stops when a host reports an old disk. */
public final class TestNode {
    public record Backup(SimulatedDisk disk, Map<Integer, AppliedPosition> durablePositions) {}

    final InetSocketAddress address;
    final Map<Integer, TestReplica> replicas = new TreeMap<>();
    Map<Integer, AppliedPosition> durablePositions = new TreeMap<>();
    SimulatedDisk disk;
    SimulatedProcess process;
    String oldDiskReason;

    private final TestCluster cluster;
    private final List<RaftHost> hosts = new ArrayList<>();

    TestNode(TestCluster cluster, InetSocketAddress address) {
        this.cluster = cluster;
        this.address = address;
        disk = new SimulatedDisk(cluster.simulator);
    }

    public long getId() {
        return disk.getNodeId();
    }

    public boolean isAlive() {
        return process != null && process.isAlive();
    }

    RaftHost getHost(int groupId) {
        return hosts.get(Math.max(groupId, 0) % hosts.size());
    }

    public TestReplica getReplica(int groupId) {
        return replicas.get(groupId);
    }

    /** Starts the hosts, and opens every group that this node has held before. */
    public void start() {
        startProcess(new SimulatedProcess(cluster.network, address, disk, cluster.shardCount));
    }

    /** Keeps this node as a snapshot that includes memory, and returns the node that continues in its place. */
    TestNode takeSnapshot() {
        Backup backup = createBackup();
        process.takeSnapshot();
        var continuation = new TestNode(cluster, address);
        continuation.restoreBackup(backup);
        continuation.startProcess(process.createContinuation(continuation.disk));
        return continuation;
    }

    private void startProcess(SimulatedProcess newProcess) {
        process = newProcess;
        hosts.clear();
        replicas.clear();
        for (int shardIndex = 0; shardIndex < cluster.shardCount; shardIndex++) {
            process.getTransport(shardIndex).setPeerAddresses(cluster.listAddresses());
            ShardRuntime runtime = withOldDiskHandler(process.getShard(shardIndex));
            hosts.add(new RaftHost(runtime, process.getTransport(shardIndex), process.getRaftLog(), false));
            hosts.getLast().setDiskEvidence(new ReportedDisks());
        }
        new TreeMap<>(durablePositions).forEach((groupId, position) -> openGroup(groupId, 0, position));
    }

    TestReplica openGroup(int groupId, int epoch, AppliedPosition position) {
        durablePositions.put(groupId, position);
        TestReplica replica = new TestReplica(cluster, this, groupId, epoch, position);
        replicas.put(groupId, replica);
        return replica;
    }

    void removeGroup(int groupId) {
        getHost(groupId).removeGroup(groupId);
        replicas.remove(groupId);
        durablePositions.remove(groupId);
    }

    public Backup createBackup() {
        return new Backup(disk.copy(), new TreeMap<>(durablePositions));
    }

    /** Replaces the disk of a stopped node. */
    public void restoreBackup(Backup backup) {
        disk = backup.disk().copy();
        durablePositions = new TreeMap<>(backup.durablePositions());
    }

    private ShardRuntime withOldDiskHandler(ShardRuntime shard) {
        return new ShardRuntime(
                shard.nodeId(),
                shard.incarnation(),
                shard.shardIndex(),
                shard.shardCount(),
                shard.clock(),
                shard.clusterClock(),
                new FailStopLoop(shard.loop()),
                shard.foregroundWorkers(),
                shard.backgroundWorkers(),
                shard.random());
    }

    /** The server replaces a disk that it has found old, and its peers then take that disk as lost. */
    private final class ReportedDisks implements DiskEvidence {
        @Override
        public boolean isDiskLost(long nodeId) {
            return cluster.nodes.stream().anyMatch(node -> node.getId() == nodeId && node.oldDiskReason != null);
        }

        @Override
        public boolean isSoleVoterCurrent(int groupId, boolean isFirstOpen) {
            return isFirstOpen;
        }
    }

    private final class FailStopLoop implements EventLoop {
        private final EventLoop loop;

        FailStopLoop(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(() -> {
                try {
                    task.run();
                } catch (CorruptionException exception) {
                    oldDiskReason = exception.getMessage();
                    process.kill();
                }
            });
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            loop.schedule(delayNanos, task);
        }

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {
            loop.scheduleRepeatedly(intervalNanos, task);
        }
    }
}
