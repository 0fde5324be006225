package io.rangeview.repair;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.metrics.Counters;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's units of one repair phase, a few at a time: base replicas in phase 0, view replicas in phase 1. The
 * finished units go into the job's progress, from which a restarted node continues.
 */
public final class RepairWorker implements JobWorker {
    private static final int BASE_PHASE = 0;
    private static final int MAX_RUNNING_UNITS = 3;
    private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final JobEnvironment environment;
    private final Job job;
    private final ScrubOptions options;
    private final RepairFindings findings;
    private final Map<Long, RepairUnit> unfinishedUnits = new TreeMap<>();
    private final Set<Long> finishedUnitIds = new TreeSet<>();
    private final Set<Long> runningUnitIds = new HashSet<>();
    private final ArrayDeque<Long> readyUnitIds = new ArrayDeque<>();
    /** The finished units whose repairs a crash cannot undo (invariant I10). */
    private Set<Long> durableUnitIds;

    private long lastCheckpointNanos;
    private long lastProgressCount;
    /** The end of the first failed attempt since the last progress, so that the duration of a scan is not a stall. */
    private @Nullable Long stallStartNanos;

    public RepairWorker(JobEnvironment environment, Job job) {
        this.environment = environment;
        this.job = job;
        this.options = new ScrubOptions(job.specification().isDryRun(), job.isAutomatic());
        this.findings = new RepairFindings(environment.context(), job);
        JobProgress checkpoint = job.progress().get(environment.context().getNodeId());
        if (checkpoint != null) {
            finishedUnitIds.addAll(checkpoint.completedUnits());
        }
        this.durableUnitIds = new TreeSet<>(finishedUnitIds);
        this.lastCheckpointNanos = getNowNanos();
    }

    @Override
    public void advance(Consumer<JobProgress> callback) {
        Set<Long> unitIds = reconcileUnits();
        unfinishedUnits.keySet().stream()
                .filter(id -> !runningUnitIds.contains(id) && !readyUnitIds.contains(id))
                .forEach(readyUnitIds::addLast);
        startUnits();
        Runnable report = () -> callback.accept(findings.createProgress(
                job.phase(), unitIds.stream().filter(durableUnitIds::contains).toList(), unitIds.size()));
        boolean isCheckpointDue =
                unfinishedUnits.isEmpty() || getNowNanos() - lastCheckpointNanos >= CHECKPOINT_INTERVAL_NANOS;
        if (durableUnitIds.equals(finishedUnitIds) || !isCheckpointDue) {
            report.run();
            return;
        }
        Set<Long> flushedUnitIds = new TreeSet<>(finishedUnitIds);
        lastCheckpointNanos = getNowNanos();
        environment.flushViews(() -> {
            durableUnitIds = flushedUnitIds;
            report.run();
        });
    }

    @Override
    public void suspend() {
        readyUnitIds.clear();
        stallStartNanos = null;
    }

    /** Follows the ranges and views that this node holds now, and returns the ids of all its units. */
    private Set<Long> reconcileUnits() {
        JobSpecification specification = job.specification();
        BitSet heldRanges = environment.findHeldRanges(_ -> true);
        Map<Long, Supplier<RepairUnit>> factories = new TreeMap<>();
        if (job.phase() == BASE_PHASE) {
            heldRanges.stream()
                    .filter(specification::containsRange)
                    .forEach(range -> factories.put(
                            (long) range, () -> new BaseRepairUnit(environment, range, options, findings)));
        } else {
            for (int viewId : environment.listViewIds(specification)) {
                heldRanges.stream()
                        .mapToObj(range -> new ViewRangeId(viewId, range))
                        .forEach(id -> factories.put(
                                id.toLong(),
                                () -> new ViewRepairUnit(environment, id, specification, options, findings)));
            }
        }
        unfinishedUnits.keySet().retainAll(factories.keySet());
        finishedUnitIds.retainAll(factories.keySet());
        factories.forEach((id, factory) -> {
            if (!finishedUnitIds.contains(id)) {
                unfinishedUnits.computeIfAbsent(id, _ -> factory.get());
            }
        });
        return factories.keySet();
    }

    private void startUnits() {
        while (runningUnitIds.size() < (job.isAutomatic() ? 1 : MAX_RUNNING_UNITS) && !readyUnitIds.isEmpty()) {
            long id = readyUnitIds.removeFirst();
            RepairUnit unit = unfinishedUnits.get(id);
            if (unit != null) {
                runningUnitIds.add(id);
                unit.runAttempt(obstacle -> environment.getLoop().execute(() -> finishAttempt(id, unit, obstacle)));
            }
        }
    }

    private void finishAttempt(long id, RepairUnit unit, Optional<String> obstacle) {
        runningUnitIds.remove(id);
        if (obstacle.isEmpty() && unfinishedUnits.remove(id, unit)) {
            finishedUnitIds.add(id);
        }
        obstacle.ifPresent(this::failIfStalled);
        startUnits();
    }

    private void failIfStalled(String obstacle) {
        Counters counters = environment.context().getCounters();
        long progressCount = finishedUnitIds.size() + counters.getValue(Counters.Counter.RECOVERY_CHUNKS);
        if (stallStartNanos == null || progressCount != lastProgressCount) {
            lastProgressCount = progressCount;
            stallStartNanos = getNowNanos();
        } else if (getNowNanos() - stallStartNanos >= STALL_TIMEOUT_NANOS) {
            findings.failJob(obstacle);
        }
    }

    private long getNowNanos() {
        return environment.context().getNowNanos();
    }
}
