package io.rangeview.job;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.runtime.ShardRuntime;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does this node's part of the running jobs in the metadata, and reports its progress. It runs on shard 0. */
public final class JobRunner {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Every node applies and stores every report, so the whole cluster sends at most 50 a second for a job. */
    private static final long REPORT_INTERVAL_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(20);

    private final ShardRuntime runtime;
    private final MetadataService metadataService;
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final Function<Job, JobWorker> workerFactory;
    private final Map<Long, Phase> phasesByJobId = new TreeMap<>();

    /** The phases that this node works on while others have not finished the one before. They report nothing. */
    private final Map<Long, Phase> earlyPhasesByJobId = new TreeMap<>();

    private boolean isTickScheduled;

    private static final class Phase {
        final int number;
        final JobWorker worker;
        boolean isBusy;
        long lastReportNanos;

        Phase(int number, JobWorker worker, long nowNanos) {
            this.number = number;
            this.worker = worker;
            this.lastReportNanos = nowNanos - REPORT_INTERVAL_NANOS;
        }
    }

    /** @param metadataSupplier returns the metadata that the shard's components have been told of */
    public JobRunner(
            ShardRuntime runtime,
            MetadataService metadataService,
            Supplier<ClusterMetadata> metadataSupplier,
            Function<Job, JobWorker> workerFactory) {
        this.runtime = runtime;
        this.metadataService = metadataService;
        this.metadataSupplier = metadataSupplier;
        this.workerFactory = workerFactory;
    }

    public void handleMetadataChange() {
        scheduleTick(0);
    }

    private void scheduleTick(long delayNanos) {
        if (!isTickScheduled) {
            isTickScheduled = true;
            runtime.loop().schedule(delayNanos, this::handleTick);
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        ClusterMetadata metadata = metadataSupplier.get();
        phasesByJobId.entrySet().removeIf(entry -> suspendIfEnded(metadata.findJob(entry.getKey()), entry.getValue()));
        earlyPhasesByJobId
                .entrySet()
                .removeIf(entry -> suspendIfJobEnded(metadata.findJob(entry.getKey()), entry.getValue()));
        for (Job job : metadata.jobs()) {
            boolean isRunnable = job.state() == JobState.RUNNING
                    && metadata.jobs().stream().noneMatch(other -> other.suspendsJob(job, metadata.jobs()))
                    && (!job.getKind().hasDriver() || metadataService.getLeaderId() == runtime.nodeId())
                    && !metadata.ranges().isEmpty();
            if (isRunnable && !job.isPhaseFinishedBy(runtime.nodeId())) {
                advanceJob(job, phasesByJobId.computeIfAbsent(job.id(), _ -> startPhase(job, metadata)));
            } else if (phasesByJobId.containsKey(job.id())) {
                phasesByJobId.get(job.id()).worker.suspend();
            }
            if (isRunnable && job.isPhaseFinishedBy(runtime.nodeId()) && job.canStartNextPhaseEarly()) {
                advanceEarlyPhase(
                        earlyPhasesByJobId.computeIfAbsent(job.id(), _ -> createPhase(job.withNextPhase())), metadata);
            } else if (earlyPhasesByJobId.containsKey(job.id())) {
                earlyPhasesByJobId.get(job.id()).worker.suspend();
            }
        }
        // Becoming the metadata leader, and so a job's driver, is no change of the metadata.
        boolean mayBecomeDriver =
                metadata.jobs().stream().anyMatch(job -> job.getKind().hasDriver() && job.state() == JobState.RUNNING);
        if (!phasesByJobId.isEmpty() || !earlyPhasesByJobId.isEmpty() || mayBecomeDriver) {
            scheduleTick(TICK_NANOS);
        }
    }

    private static boolean suspendIfEnded(@Nullable Job job, Phase phase) {
        boolean hasEnded = job == null || job.state().isTerminal() || job.phase() != phase.number;
        if (hasEnded) {
            phase.worker.suspend();
        }
        return hasEnded;
    }

    private static boolean suspendIfJobEnded(@Nullable Job job, Phase earlyPhase) {
        return (job == null || job.state().isTerminal()) && suspendIfEnded(job, earlyPhase);
    }

    private Phase startPhase(Job job, ClusterMetadata metadata) {
        Phase earlyPhase = earlyPhasesByJobId.remove(job.id());
        if (earlyPhase == null) {
            return createPhase(job);
        }
        if (earlyPhase.number == job.phase() && earlyPhase.worker.confirmEarlyWork(job, metadata)) {
            return earlyPhase;
        }
        earlyPhase.worker.suspend();
        return createPhase(job);
    }

    private static void advanceEarlyPhase(Phase phase, ClusterMetadata metadata) {
        if (!phase.isBusy) {
            phase.isBusy = true;
            phase.worker.advance(metadata, _ -> phase.isBusy = false);
        }
    }

    private Phase createPhase(Job job) {
        return new Phase(job.phase(), workerFactory.apply(job), runtime.getNowNanos());
    }

    private void advanceJob(Job job, Phase phase) {
        if (phase.isBusy) {
            return;
        }
        phase.isBusy = true;
        phase.worker.advance(metadataSupplier.get(), progress -> {
            long intervalNanos = Math.max(
                    REPORT_INTERVAL_NANOS, metadataSupplier.get().members().size() * REPORT_INTERVAL_NANOS_PER_MEMBER);
            boolean isDue = progress.isFinished() || runtime.getNowNanos() - phase.lastReportNanos >= intervalNanos;
            if (!isDue || progress.equals(job.progress().get(runtime.nodeId()))) {
                phase.isBusy = false;
                return;
            }
            phase.lastReportNanos = runtime.getNowNanos();
            // A report that fails is repeated, because the job's progress then still differs from the worker's.
            metadataService
                    .submit(new MetadataCommand.ReportJobProgress(job.id(), runtime.nodeId(), progress))
                    .whenCompleteAsync((_, _) -> phase.isBusy = false, runtime.loop());
        });
    }
}
