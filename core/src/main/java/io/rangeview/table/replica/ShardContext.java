package io.rangeview.table.replica;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.apply.SchemaCache;
import io.rangeview.transport.Transport;
import java.util.List;

/** What the components of one shard share. Only the shard's event loop calls it. */
public final class ShardContext {
    private final ShardRuntime runtime;
    private final Transport transport;
    private final MetadataService metadataService;
    private final FaultInjector faults;
    private final Counters counters;
    private final ShardStatistics statistics;
    private final MaintenanceBudget maintenanceBudget;
    private final long queueBytes;
    private final SchemaCache schemaCache = new SchemaCache();
    private final LoadDirectory loads;
    private final PartSender partSender;
    private final StepScheduler deleteSteps;
    private final StepScheduler cleanupSteps;
    private final RangeLayout layout;
    private ClusterMetadata metadata;
    private long proposedBytes;

    public ShardContext(
            ShardRuntime runtime,
            Transport transport,
            MetadataService metadataService,
            FaultInjector faults,
            Counters counters,
            MaintenanceBudget maintenanceBudget,
            PartSender partSender,
            long queueBytes) {
        this.runtime = runtime;
        this.transport = transport;
        this.metadataService = metadataService;
        this.faults = faults;
        this.counters = counters;
        this.statistics = new ShardStatistics(runtime);
        this.maintenanceBudget = maintenanceBudget;
        this.loads = new LoadDirectory(runtime, transport);
        this.partSender = partSender;
        this.deleteSteps = new StepScheduler(runtime.loop(), maintenanceBudget, MaintenancePriority.REBUILD, loads);
        this.cleanupSteps = new StepScheduler(runtime.loop(), maintenanceBudget, MaintenancePriority.SCRUB, loads);
        this.queueBytes = queueBytes;
        this.metadata = metadataService.getMetadata();
        this.layout = metadata.getLayout();
    }

    public ShardRuntime getRuntime() {
        return runtime;
    }

    public Transport getTransport() {
        return transport;
    }

    public MetadataService getMetadataService() {
        return metadataService;
    }

    public FaultInjector getFaults() {
        return faults;
    }

    public Counters getCounters() {
        return counters;
    }

    public MaintenanceBudget getMaintenanceBudget() {
        return maintenanceBudget;
    }

    public ShardStatistics getStatistics() {
        return statistics;
    }

    /** Returns the size limit of each of the shard's queues, however many ranges share it. */
    public long getQueueBytes() {
        return queueBytes;
    }

    /** Returns the size of the unanswered writes of all ranges that this shard leads. */
    long getProposedBytes() {
        return proposedBytes;
    }

    void addProposedBytes(long byteCount) {
        proposedBytes += byteCount;
    }

    PartSender getPartSender() {
        return partSender;
    }

    public LoadDirectory getLoads() {
        return loads;
    }

    StepScheduler getDeleteSteps() {
        return deleteSteps;
    }

    StepScheduler getCleanupSteps() {
        return cleanupSteps;
    }

    SchemaCache getSchemaCache() {
        return schemaCache;
    }

    public RangeLayout getLayout() {
        return layout;
    }

    public long getNodeId() {
        return runtime.nodeId();
    }

    public long getNowNanos() {
        return runtime.getNowNanos();
    }

    /** Returns the metadata that this shard's components have been told of. */
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    public void setMetadata(ClusterMetadata newMetadata) {
        metadata = newMetadata;
    }

    /** Returns the replicas of {@code range} in slot order; empty until the cluster has a range map. */
    public List<Long> getReplicas(int range) {
        return metadata.ranges().isEmpty()
                ? List.of()
                : metadata.ranges().get(range).replicas();
    }

    /**
     * Returns a reachable replica of {@code range}, trying the slots in turn from {@code firstSlot} (taken modulo the
     * replica count), or 0 if there is none.
     */
    public long findReachableReplica(int range, int firstSlot) {
        List<Long> replicas = getReplicas(range);
        for (int offset = 0; offset < replicas.size(); offset++) {
            long nodeId = replicas.get(Math.floorMod(firstSlot + offset, replicas.size()));
            if (transport.isReachable(nodeId)) {
                return nodeId;
            }
        }
        return ShardRuntime.NO_NODE;
    }
}
