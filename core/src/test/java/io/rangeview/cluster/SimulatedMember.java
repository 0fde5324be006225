package io.rangeview.cluster;

import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.cluster.metadata.ReplicatedMetadataService;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.RaftHost;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One start of a node with the production metadata service and reconciler, and a steady load on its ranges. */
final class SimulatedMember {
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final Map<Integer, CountingReplica.State> storedStates;
    private final List<RaftHost> raftHosts = new ArrayList<>();
    private final Map<Integer, CountingReplica> replicas = new TreeMap<>();
    private final ReplicatedMetadataService service;

    SimulatedMember(
            SimulatedCluster cluster,
            SimulatedProcess process,
            MetadataOptions options,
            Map<Integer, CountingReplica.State> storedStates) {
        this.cluster = cluster;
        this.process = process;
        this.storedStates = storedStates;
        for (ShardRuntime shard : process.getShards()) {
            raftHosts.add(new RaftHost(shard, process.getTransport(shard.shardIndex()), process.getRaftLog(), false));
        }
        service = new ReplicatedMetadataService(
                process.getShard(0),
                process.getTransport(0),
                raftHosts.getFirst(),
                process.getDisk().getMetadataFile(),
                (metadata, _) -> metadata.schema(),
                options);
        service.start();
        for (ShardRuntime shard : process.getShards()) {
            Transport transport = process.getTransport(shard.shardIndex());
            service.supplyDiskEvidence(shard, transport, raftHosts.get(shard.shardIndex()));
            if (shard.shardIndex() > 0) {
                service.maintainPeerAddresses(shard.loop(), transport);
            }
            service.addListener(shard.loop(), metadata -> updateReplicas(shard, metadata));
            new ReplicaReconciler(shard, transport, service, replicas::get, _ -> false, (_, _) -> true).start();
        }
        process.getShard(0)
                .loop()
                .scheduleRepeatedly(
                        WRITE_INTERVAL_NANOS,
                        () -> replicas.values()
                                .forEach(replica -> replica.getRaftGroup().propose(new byte[200])));
    }

    long getNodeId() {
        return process.getNodeId();
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    ReplicatedMetadataService getService() {
        return service;
    }

    ClusterMetadata getMetadata() {
        return service.getMetadata();
    }

    RaftHost getRaftHost(int range) {
        return raftHosts.get(range % raftHosts.size());
    }

    Map<Integer, CountingReplica.State> getStoredStates() {
        return storedStates;
    }

    @Nullable
    CountingReplica findReplica(int range) {
        return replicas.get(range);
    }

    private void updateReplicas(ShardRuntime shard, ClusterMetadata metadata) {
        for (int range = shard.shardIndex(); range < metadata.ranges().size(); range += shard.shardCount()) {
            RangePlacement placement = metadata.ranges().get(range);
            CountingReplica.State stored = storedStates.get(range);
            CountingReplica replica = replicas.get(range);
            if (replica != null
                    && (!placement.isHeldBy(getNodeId()) || replica.getState().epoch() != placement.epoch())) {
                replicas.remove(range).closeGroup();
            }
            if (!placement.isHeldBy(getNodeId()) && stored != null) {
                cluster.getHistory().recordDeletion(range, placement, getNodeId());
                storedStates.remove(range);
                getRaftHost(range).removeGroup(range);
            } else if (placement.isHeldBy(getNodeId()) && !replicas.containsKey(range)) {
                replicas.put(range, new CountingReplica(this, range, getOpeningState(placement, stored)));
            }
        }
    }

    private CountingReplica.State getOpeningState(RangePlacement placement, CountingReplica.@Nullable State stored) {
        AppliedPosition initial = placement.getInitialPosition(getNodeId());
        if (stored != null && stored.epoch() == placement.epoch()) {
            return stored;
        }
        if (stored == null || !placement.founders().contains(getNodeId())) {
            return new CountingReplica.State(placement.epoch(), initial, 0);
        }
        AppliedPosition position =
                new AppliedPosition(stored.position().index(), stored.position().term(), initial.membership());
        return new CountingReplica.State(placement.epoch(), position, stored.commandCount());
    }
}
