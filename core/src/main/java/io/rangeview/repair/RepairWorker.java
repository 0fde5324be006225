package io.rangeview.repair;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.job.JobWorker;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's units of one {@link RepairPhase}, a few attempts at a time.
 *
 * <pre>
 * ready --an attempt starts--> running --it matches--> finished --a flush--> durable
 *   ^                             |
 *   +-------it does not-----------+
 * </pre>
 *
 * <p>Only durable units go into the job's progress (invariant I10), from which a restarted node continues. The job fails
 * if all attempts of two minutes have a stall cause. Waiting for a restore, a rebuild or a scrub is not one.
 */
public final class RepairWorker implements JobWorker {
    /** An attempt also waits for the disk, for digests and for the budget. */
    private static final int MIN_PARALLELISM = 3;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final ShardRuntime runtime;
    private final Job job;
    private final RepairPhase phase;
    private final FileScrub fileScrub;
    private final RepairFindings findings;
    private final int maxAttemptCount;
    private final List<List<Long>> initialReplicas;
    private final ArrayDeque<Long> readyUnitIds = new ArrayDeque<>();
    private final Set<Long> runningUnitIds = new HashSet<>();
    private final Set<Long> finishedUnitIds = new HashSet<>();
    private Set<Long> durableUnitIds;
    private int runningAttemptCount;
    private long lastCheckpointNanos;

    /** The end of the first of the latest consecutive attempts with a stall cause. */
    private @Nullable Long stallStartNanos;

    public RepairWorker(
            ShardRuntime runtime,
            Job job,
            RepairPhase phase,
            FileScrub fileScrub,
            RepairFindings findings,
            ClusterMetadata metadata,
            int cpuCount) {
        this.runtime = runtime;
        this.job = job;
        this.phase = phase;
        this.fileScrub = fileScrub;
        this.findings = findings;
        this.maxAttemptCount = job.isAutomatic() ? 1 : Math.max(MIN_PARALLELISM, cpuCount);
        this.initialReplicas = listReplicas(metadata);
        JobProgress checkpoint = job.progress().get(runtime.nodeId());
        if (checkpoint != null) {
            finishedUnitIds.addAll(checkpoint.completedUnits());
        }
        this.durableUnitIds = new HashSet<>(finishedUnitIds);
        this.lastCheckpointNanos = runtime.getNowNanos();
    }

    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        List<Long> unitIds = phase.listUnitIds(metadata);
        reconcileUnits(unitIds);
        startAttempts();
        fileScrub.setEnabled(true);
        // The last unit is reported only together with the files.
        long maxReportedCount = Math.max(0, unitIds.size() - (fileScrub.isFinished() ? 0 : 1));
        Runnable report = () -> callback.accept(findings.createProgress(
                job.phase(),
                unitIds.stream()
                        .filter(durableUnitIds::contains)
                        .limit(maxReportedCount)
                        .toList(),
                unitIds.size()));
        boolean isCheckpointDue = finishedUnitIds.size() == unitIds.size()
                || runtime.getNowNanos() - lastCheckpointNanos >= CHECKPOINT_INTERVAL_NANOS;
        if (durableUnitIds.size() == finishedUnitIds.size() || !isCheckpointDue) {
            report.run();
            return;
        }
        Set<Long> flushedUnitIds = new HashSet<>(finishedUnitIds);
        lastCheckpointNanos = runtime.getNowNanos();
        phase.makeDurable(() -> {
            durableUnitIds = flushedUnitIds;
            report.run();
        });
    }

    @Override
    public void suspend() {
        readyUnitIds.clear();
        fileScrub.setEnabled(false);
        stallStartNanos = null;
    }

    /**
     * A drifted base replica may have fed a view after its early scrub. So that counts only if no base scrub has found drift, and no replica has
     * escaped its scrub by leaving.
     */
    @Override
    public boolean confirmEarlyWork(Job currentJob, ClusterMetadata metadata) {
        if (findings.hasFailed()
                || !currentJob.getTotals().driftedBaseRanges().isEmpty()
                || !initialReplicas.equals(listReplicas(metadata))) {
            return false;
        }
        findings.endEarlyWork();
        return true;
    }

    private static List<List<Long>> listReplicas(ClusterMetadata metadata) {
        return metadata.ranges().stream().map(RangePlacement::replicas).toList();
    }

    /** Forgets the units of replicas that have left this node, and queues the idle ones behind the ready ones. */
    private void reconcileUnits(List<Long> unitIds) {
        Set<Long> currentUnitIds = new HashSet<>(unitIds);
        finishedUnitIds.retainAll(currentUnitIds);
        durableUnitIds.retainAll(currentUnitIds);
        readyUnitIds.retainAll(currentUnitIds);
        Set<Long> queuedUnitIds = new HashSet<>(readyUnitIds);
        for (Long unitId : unitIds) {
            if (!finishedUnitIds.contains(unitId)
                    && !runningUnitIds.contains(unitId)
                    && !queuedUnitIds.contains(unitId)) {
                readyUnitIds.addLast(unitId);
            }
        }
    }

    private void startAttempts() {
        while (runningAttemptCount < maxAttemptCount && !readyUnitIds.isEmpty()) {
            List<Long> unitIds = phase.pollUnits(readyUnitIds);
            runningUnitIds.addAll(unitIds);
            runningAttemptCount++;
            phase.runAttempt(unitIds, attempt -> finishAttempt(unitIds, attempt));
        }
    }

    private void finishAttempt(List<Long> unitIds, RepairPhase.Attempt attempt) {
        finishedUnitIds.addAll(attempt.finishedUnitIds());
        failJobIfStalled(attempt.stallCause());
        Runnable startNextAttempt = () -> {
            unitIds.forEach(runningUnitIds::remove);
            runningAttemptCount--;
            startAttempts();
        };
        if (attempt.finishedUnitIds().isEmpty()) {
            runtime.loop().schedule(RETRY_DELAY_NANOS, startNextAttempt);
        } else {
            startNextAttempt.run();
        }
    }

    private void failJobIfStalled(@Nullable String stallCause) {
        if (stallCause == null) {
            stallStartNanos = null;
        } else if (stallStartNanos == null) {
            stallStartNanos = runtime.getNowNanos();
        } else if (runtime.getNowNanos() - stallStartNanos >= STALL_TIMEOUT_NANOS) {
            findings.failJob(stallCause);
        }
    }
}
