package io.rangeview.table.replica;

import io.rangeview.flow.LoadDirectory;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import java.util.function.Supplier;

/** What the proposers of all ranges of one shard share. */
public record ProposerEnvironment(
        ShardRuntime runtime,
        Supplier<Schema> schemaSupplier,
        LoadDirectory loads,
        ProposalQuota quota,
        PartSender partSender,
        StepScheduler deleteSteps,
        StepScheduler cleanupSteps) {}
