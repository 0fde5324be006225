package io.rangeview.node;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.job.JobWorker;
import io.rangeview.rebuild.BuildWorker;
import io.rangeview.repair.BaseRepairPhase;
import io.rangeview.repair.BaseScrubber;
import io.rangeview.repair.RepairFindings;
import io.rangeview.repair.RepairPhase;
import io.rangeview.repair.RepairWorker;
import io.rangeview.repair.ScrubPacer;
import io.rangeview.repair.ViewRepairPhase;
import io.rangeview.repair.ViewScrubber;
import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.subscriber.ViewHost;

/** Wires the worker of a job's current phase, on shard 0. */
record JobWorkerFactory(
        ShardContext context,
        Shard.SharedState shared,
        ShardCalls<ViewHost> views,
        ShardCalls<BaseScrubber> scrubbers,
        DigestFetcher digests) {

    JobWorker createWorker(Job job) {
        long nodeId = context.getNodeId();
        if (job.getKind() != JobKind.REPAIR) {
            return new BuildWorker(nodeId, views, shared.gate(), job);
        }
        var findings = new RepairFindings(nodeId, context.getMetadataService(), context.getCounters(), job);
        RepairPhase phase = job.phase() == 0
                ? new BaseRepairPhase(nodeId, context::getMetadata, scrubbers, digests, job.specification(), findings)
                : new ViewRepairPhase(
                        nodeId, context::getMetadata, createViewScrubber(), views, job.specification(), findings);
        return new RepairWorker(context.getRuntime(), job, phase, findings);
    }

    private ViewScrubber createViewScrubber() {
        return new ViewScrubber(
                context.getRuntime().backgroundWorkers(),
                new ScrubPacer(context.getMaintenanceBudget(), context.getFaults()),
                shared.viewStorage(),
                shared.gate(),
                digests,
                context.getStatistics().getLargestPartitions());
    }
}
