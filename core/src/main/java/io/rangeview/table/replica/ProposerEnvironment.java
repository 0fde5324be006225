package io.rangeview.table.replica;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.flow.DiskAdmission;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.ShardRuntime;
import java.util.function.Supplier;

/**
 * What the proposers of all ranges of one shard share.
 *
 * @param writeMemory counts the unanswered writes. Schema entries have another account, so that the two do not starve each other
 */
public record ProposerEnvironment(
        ShardRuntime runtime,
        Supplier<ClusterMetadata> metadataSupplier,
        LoadDirectory loads,
        DiskAdmission diskAdmission,
        MemoryAccount writeMemory,
        SchemaQuota schemaQuota,
        PartSender partSender,
        StepScheduler deleteSteps,
        StepScheduler cleanupSteps) {}
