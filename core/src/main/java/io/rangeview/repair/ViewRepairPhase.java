package io.rangeview.repair;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.schema.Table;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.subscriber.ViewHost;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scrubs each of this node's view replicas until all its segments from the job's base ranges have matched.
 *
 * <pre>
 * unchecked --a scrub matches-----------------------------> checked
 * unchecked --a scrub differs: rebuild, flush-------------> unchecked
 * unchecked --the gate is closed, or it is catching up----> unchecked
 * </pre>
 *
 * <p>A dry run also rebuilds a segment that differs, because that must answer no further read, but does not scrub it again.
 *
 * <p>The snapshot, the feed records and the digest requests of an attempt cost the same for any number of view ranges. So
 * small view ranges share an attempt, as long as each CPU gets one.
 */
public final class ViewRepairPhase implements RepairPhase {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewRepairPhase.class);
    private static final int MAX_REBUILD_COUNT = 5;
    private static final long TARGET_BYTES_PER_ATTEMPT = 256 << 20;
    private static final int MAX_SEGMENTS_PER_ATTEMPT = 1 << 20;

    private final long nodeId;
    private final Supplier<ClusterMetadata> metadata;
    private final ViewScrubber scrubber;
    private final ShardCalls<ViewHost> views;
    private final JobSpecification specification;
    private final boolean isAutomatic;
    private final int cpuCount;
    private final RepairFindings findings;

    /** The base ranges in which this dry run has reported drift. If that is in all replicas, none has digests until a repair. */
    private final Set<Integer> optionalBaseRanges;

    private final Map<ViewRangeId, Unit> unfinishedUnits = new HashMap<>();

    private int heldViewRangeCount;

    /** The segments of one view range, by base range. */
    private static final class Unit {
        final BitSet uncheckedSegments;
        final BitSet rebuiltSegments = new BitSet();
        int rebuildCount;

        Unit(BitSet baseRanges) {
            this.uncheckedSegments = baseRanges;
        }
    }

    public ViewRepairPhase(
            long nodeId,
            Supplier<ClusterMetadata> metadata,
            ViewScrubber scrubber,
            ShardCalls<ViewHost> views,
            Job job,
            RepairFindings findings,
            int cpuCount) {
        this.cpuCount = cpuCount;
        this.nodeId = nodeId;
        this.metadata = metadata;
        this.scrubber = scrubber;
        this.views = views;
        this.specification = job.specification();
        this.isAutomatic = job.isAutomatic();
        this.findings = findings;
        this.optionalBaseRanges =
                specification.isDryRun() ? Set.copyOf(job.getTotals().driftedBaseRanges()) : Set.of();
    }

    @Override
    public List<Long> listUnitIds(ClusterMetadata current) {
        BitSet heldRanges = current.findViewRanges(nodeId);
        heldViewRangeCount =
                heldRanges.cardinality() * current.schema().getViews().size();
        // What a scrub has matched says nothing about a later replica of the same range.
        unfinishedUnits.keySet().removeIf(id -> !heldRanges.get(id.range()));
        return specification.listViewIds(current.schema()).stream()
                .flatMap(viewId -> heldRanges.stream().mapToObj(range -> new ViewRangeId(viewId, range)))
                .filter(id -> !isAutomatic || !isClosedByPausedJob(id, current))
                .map(ViewRangeId::toLong)
                .sorted()
                .toList();
    }

    @Override
    public List<Long> pollUnits(Deque<Long> readyUnitIds) {
        int viewId = toRangeId(readyUnitIds.getFirst()).viewId();
        long rangeBytes = scrubber.storage().getStore().getDiskBytes() / Math.max(1, heldViewRangeCount);
        long maxCount = Math.min(
                Math.min(TARGET_BYTES_PER_ATTEMPT / (rangeBytes + 1), Math.ceilDiv(heldViewRangeCount, cpuCount)),
                MAX_SEGMENTS_PER_ATTEMPT / metadata.get().identity().rangeCount());
        List<Long> unitIds = new ArrayList<>();
        do {
            unitIds.add(readyUnitIds.removeFirst());
        } while (unitIds.size() < maxCount
                && !readyUnitIds.isEmpty()
                && toRangeId(readyUnitIds.getFirst()).viewId() == viewId);
        return unitIds;
    }

    @Override
    public void runAttempt(List<Long> unitIds, Consumer<Attempt> callback) {
        List<ViewScrub.Target> targets = new ArrayList<>();
        Map<ViewRangeId, Unit> units = new HashMap<>();
        for (long unitId : unitIds.stream().sorted().toList()) {
            ViewRangeId id = toRangeId(unitId);
            if (getGateStatus(id).isReady()) {
                Unit unit = unfinishedUnits.computeIfAbsent(id, _ -> new Unit(specification.getRanges()));
                units.put(id, unit);
                targets.add(new ViewScrub.Target(
                        id, (BitSet) unit.uncheckedSegments.clone(), (BitSet) unit.rebuiltSegments.clone()));
            }
        }
        if (targets.isEmpty()) {
            Attempt attempt = describeClosedGate(toRangeId(unitIds.getFirst()));
            views.callerLoop().execute(() -> callback.accept(attempt));
            return;
        }
        scrubber.scrubRanges(targets, specification.isDryRun(), optionalBaseRanges, result -> {
            if (result.unavailableBaseRange() == null) {
                handleComparisons(units, result, callback);
            } else {
                callback.accept(createStall(targets.getFirst().id(), result.unavailableBaseRange()));
            }
        });
    }

    @Override
    public void makeDurable(Runnable callback) {
        views.<Boolean>callAllShards((host, done) -> host.flushStore(() -> done.accept(true)), _ -> callback.run());
    }

    private void handleComparisons(
            Map<ViewRangeId, Unit> units, ViewScrubber.Result result, Consumer<Attempt> callback) {
        findings.addScannedBytes(result.scannedBytes());
        List<Long> finishedUnitIds = new ArrayList<>();
        Map<ViewRangeId, BitSet> driftedSegments = new LinkedHashMap<>();
        for (ViewScrub.Comparison comparison : result.comparisons()) {
            ViewRangeId id = comparison.id();
            Unit unit = requireNonNull(units.get(id));
            if (!unit.equals(unfinishedUnits.get(id))) {
                continue;
            }
            if (recordComparison(unit, comparison)) {
                unfinishedUnits.remove(id);
                finishedUnitIds.add(id.toLong());
            }
            if (!comparison.differingSegments().isEmpty()) {
                recordRebuild(unit, id, comparison.differingSegments());
                driftedSegments.put(id, comparison.differingSegments());
            }
        }
        Attempt attempt = new Attempt(finishedUnitIds, null);
        if (driftedSegments.isEmpty()) {
            callback.accept(attempt);
        } else {
            rebuildSegments(driftedSegments, () -> callback.accept(attempt));
        }
    }

    /** Returns whether the view range is finished. */
    private boolean recordComparison(Unit unit, ViewScrub.Comparison comparison) {
        long newDriftCount = comparison.differingSegments().stream()
                .filter(baseRange -> !unit.rebuiltSegments.get(baseRange))
                .count();
        findings.addSegments(newDriftCount, comparison.rebuiltRowCount());
        unit.uncheckedSegments.andNot(comparison.matchingSegments());
        if (specification.isDryRun()) {
            unit.uncheckedSegments.andNot(comparison.differingSegments());
            unit.uncheckedSegments.andNot(comparison.skippedSegments());
        }
        return unit.uncheckedSegments.isEmpty();
    }

    private void recordRebuild(Unit unit, ViewRangeId id, BitSet baseRanges) {
        LOGGER.warn(
                "View {} range {}: rebuilding the drifted segments from base ranges {}",
                id.viewId(),
                id.range(),
                baseRanges);
        unit.rebuiltSegments.or(baseRanges);
        if (++unit.rebuildCount > MAX_REBUILD_COUNT) {
            findings.failJob(describeRange(id) + " still differs from base ranges " + baseRanges + " after "
                    + MAX_REBUILD_COUNT + " rebuilds");
        }
    }

    /** The flush keeps a crash from showing the drifted rows again. */
    private void rebuildSegments(Map<ViewRangeId, BitSet> segments, Runnable callback) {
        views.<Boolean>callAllShards(
                (host, done) -> {
                    segments.forEach((id, baseRanges) ->
                            host.rebuildSegments(id.viewId(), id.range(), baseRanges::get, specification.isDryRun()));
                    host.flushStore(() -> done.accept(true));
                },
                _ -> callback.run());
    }

    /** Such a replica answers no read. If the periodic repair waited for it, no later one would check the others. */
    private boolean isClosedByPausedJob(ViewRangeId id, ClusterMetadata current) {
        return getGateStatus(id).condition() == GateStatus.Condition.BUILDING
                && current.jobs().stream()
                        .anyMatch(job -> job.isPausedBuildOrRebuild()
                                && job.specification().containsView(id.viewId()));
    }

    private Attempt describeClosedGate(ViewRangeId id) {
        GateStatus status = getGateStatus(id);
        return status.condition() == GateStatus.Condition.UNPROVEN
                ? createStall(id, status.baseRange())
                : Attempt.WAITING;
    }

    private Attempt createStall(ViewRangeId id, int baseRange) {
        return new Attempt(
                List.of(),
                describeRange(id) + " cannot be compared with base range " + baseRange
                        + ", which has no majority of matching replicas");
    }

    private GateStatus getGateStatus(ViewRangeId id) {
        return scrubber.gate().getStatus(id.viewId(), id.range());
    }

    private String describeRange(ViewRangeId id) {
        Table view = metadata.get().schema().findTable(id.viewId());
        return "range " + id.range() + " of view "
                + (view == null ? String.valueOf(id.viewId()) : view.getQualifiedName());
    }

    private static ViewRangeId toRangeId(long unitId) {
        return new ViewRangeId((int) (unitId >> Integer.SIZE), (int) unitId);
    }
}
