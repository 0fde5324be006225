package io.rangeview.node;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.ArchiveWorker;
import io.rangeview.backup.DriverWorker;
import io.rangeview.backup.standby.StandbyWorker;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.job.JobWorker;
import io.rangeview.rebuild.BuildWorker;
import io.rangeview.rebuild.DeferringBuildWorker;
import io.rangeview.rebuild.RebuildSizeEstimator;
import io.rangeview.repair.BaseRepairPhase;
import io.rangeview.repair.BaseScrubber;
import io.rangeview.repair.FileScrub;
import io.rangeview.repair.RepairFindings;
import io.rangeview.repair.RepairPhase;
import io.rangeview.repair.RepairWorker;
import io.rangeview.repair.ScrubPacer;
import io.rangeview.repair.SpreadWorkerPool;
import io.rangeview.repair.ViewRepairPhase;
import io.rangeview.repair.ViewScrubber;
import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.Store;
import io.rangeview.view.subscriber.ViewHost;
import java.util.stream.IntStream;

/** Wires the worker of a job's current phase, on shard 0. */
record JobWorkerFactory(
        Shard shard,
        Shard.SharedState shared,
        ShardCalls<ViewHost> views,
        ShardCalls<BaseScrubber> scrubbers,
        DigestFetcher digests,
        ShardCalls<WorkerPool> backgroundWorkers,
        int cpuCount,
        TaskEnvironment backupEnvironment,
        TaskChannel backupChannel) {

    JobWorker createWorker(Job job) {
        long nodeId = shard.getRuntime().nodeId();
        if (job.getKind() == JobKind.ARCHIVE) {
            return new ArchiveWorker(backupEnvironment, backupChannel, job.id());
        }
        if (job.getKind() == JobKind.STANDBY) {
            return new StandbyWorker(backupEnvironment, backupChannel, job);
        }
        if (job.getKind().hasDriver()) {
            return new DriverWorker(backupEnvironment, backupChannel, job);
        }
        if (job.getKind() != JobKind.REPAIR) {
            var sizeEstimator = new RebuildSizeEstimator(
                    shard.getRuntime().backgroundWorkers(),
                    backupEnvironment.baseStore(),
                    shared.viewStorage().getStore());
            var worker = new BuildWorker(nodeId, views, shared.gate(), sizeEstimator, backupEnvironment.disk(), job);
            return job.getKind() == JobKind.BUILD
                    ? new DeferringBuildWorker(shard.getRuntime(), shard::isSlow, worker)
                    : worker;
        }
        boolean isEarly = requireNonNull(shard.getMetadata().findJob(job.id())).phase() < job.phase();
        var findings = new RepairFindings(nodeId, shard.getMetadataService(), shard.getCounters(), job, isEarly);
        RepairPhase phase = job.phase() == 0
                ? new BaseRepairPhase(nodeId, shard::getMetadata, scrubbers, digests, job.specification(), findings)
                : new ViewRepairPhase(nodeId, shard::getMetadata, createViewScrubber(), views, job, findings, cpuCount);
        return new RepairWorker(
                shard.getRuntime(), job, phase, createFileScrub(job), findings, shard.getMetadata(), cpuCount);
    }

    /** A repair of some ranges does not read the files of all. */
    private FileScrub createFileScrub(Job job) {
        Store store = job.phase() == 0
                ? backupEnvironment.baseStore()
                : shared.viewStorage().getStore();
        boolean hasAllRanges = IntStream.range(0, shard.getMetadata().identity().rangeCount())
                .allMatch(job.specification()::containsRange);
        return new FileScrub(
                shard.getRuntime().backgroundWorkers(),
                new ScrubPacer(shard.getMaintenanceBudget(), shard.getFaults()),
                hasAllRanges ? store.openFileCheck() : null);
    }

    private ViewScrubber createViewScrubber() {
        return new ViewScrubber(
                new SpreadWorkerPool(backgroundWorkers),
                new ScrubPacer(shard.getMaintenanceBudget(), shard.getFaults()),
                shared.viewStorage(),
                shared.gate(),
                digests,
                shard.getStatistics().getLargestPartitions());
    }
}
