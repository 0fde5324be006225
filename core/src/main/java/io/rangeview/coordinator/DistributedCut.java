package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.CutSnapshots.NodeSnapshot;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutPosition;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens a {@link ViewCut} of one snapshot on each of as few nodes as possible. That takes two steps, on one event loop:
 *
 * <ol>
 *   <li>Each node opens a snapshot of all view ranges that it can serve, returns its cursors, and records the frames that follow. This
 *       repeats until each view range has a snapshot. If one snapshot has them all, it is the cut.
 *   <li>The cut is the highest cursor of each base range. Each node waits until it has reached those, and adds the recorded rows up
 *       to them to its snapshot.
 * </ol>
 *
 * Later writes change neither step, so it ends under any load. In an outage, a node may be unable to reach the highest cursor of a stalled base range.
 * All reachable replicas then open a snapshot, and the cut uses some that agree. If none do, it waits, unless the view has a raised
 * {@code max_staleness}: then the cut has only those that agree with the snapshot of the first keys, and a read of any other keys fails.
 */
final class DistributedCut {
    private static final long DEFAULT_MAX_STALENESS_MICROS =
            TimeUnit.MILLISECONDS.toMicros(Schema.DEFAULT_MAX_STALENESS_MILLIS);

    private final ReadRouter router;
    private final ShardCoordinator coordinator;
    private final Executor executor;
    private final RangeLayout layout;
    private final @Nullable ViewBuckets buckets;
    private final ReadRequest request;
    private final CutKeys keys;
    private final BitSet viewRanges;
    private final boolean allowsPartialCut;

    /** The view ranges with a reachable replica. A read that ends early may need no other. */
    private final BitSet reachableRanges;

    private CutSnapshots snapshots = CutSnapshots.EMPTY;

    /** Whether a stale snapshot has failed to reach the cut. The feeds of all stale snapshots then count as stalled. */
    private boolean hasStaleSealFailed;

    /** {@code executor} must use the coordinator's loop. */
    DistributedCut(
            ReadRouter router,
            ShardCoordinator coordinator,
            Executor executor,
            Table view,
            ReadRequest request,
            CutKeys keys) {
        this.router = router;
        this.coordinator = coordinator;
        this.executor = executor;
        this.layout = coordinator.getEnvironment().metadata().get().getLayout();
        this.buckets = ViewBuckets.findBuckets(view);
        this.request = request;
        this.keys = keys;
        this.viewRanges = keys.computeViewRanges(layout);
        this.reachableRanges = (BitSet) viewRanges.clone();
        this.allowsPartialCut = !request.isSerial()
                && requireNonNull(view.view()).maxStalenessMillis() > Schema.DEFAULT_MAX_STALENESS_MILLIS;
    }

    /** Call it on the coordinator's loop. */
    CompletableFuture<ViewCut> openCut() {
        return openSnapshots()
                .thenCompose(_ -> selectConsistentSnapshots())
                .thenCompose(_ -> sealSnapshots().handleAsync((_, failure) -> finishSeal(failure), executor))
                .thenCompose(cut -> cut)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        router.releaseSnapshots(snapshots.listIds());
                    }
                });
    }

    /** The view range of a node's request selects the shard that serves all its reads, so the order starts at a random one. */
    private CompletableFuture<Void> openSnapshots() {
        int[] missingRanges =
                snapshots.computeMissingRanges(reachableRanges).stream().toArray();
        if (missingRanges.length == 0) {
            return CompletableFuture.completedFuture(null);
        }
        int firstIndex = coordinator.getEnvironment().runtime().random().nextInt(missingRanges.length);
        Set<Long> chosenNodeIds = new HashSet<>();
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        for (int offset = 0; offset < missingRanges.length; offset++) {
            int range = missingRanges[(firstIndex + offset) % missingRanges.length];
            long nodeId = coordinator.getSelector().chooseNode(getReplicaIds(range), chosenNodeIds);
            if (nodeId == ShardRuntime.NO_NODE) {
                reachableRanges.clear(range);
            } else if (chosenNodeIds.add(nodeId)) {
                requests.add(openSnapshot(range, nodeId));
            }
        }
        return awaitAll(requests).thenCompose(_ -> {
            retainSnapshots(snapshots);
            return openSnapshots();
        });
    }

    /** Replaces the snapshots by those of other replicas, if they cannot reach the same cursors and the others can. */
    private CompletableFuture<Void> selectConsistentSnapshots() {
        if (snapshots.computeUnreachableRanges().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Set<Long> chosenNodeIds = new HashSet<>();
        snapshots.listIds().forEach(id -> chosenNodeIds.add(id.nodeId()));
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        for (int range : reachableRanges.stream().toArray()) {
            for (long nodeId : getReplicaIds(range)) {
                if (coordinator.getEnvironment().transport().isReachable(nodeId) && chosenNodeIds.add(nodeId)) {
                    requests.add(openSnapshot(range, nodeId));
                }
            }
        }
        // A refusal only leaves fewer snapshots to choose from.
        return awaitAll(requests)
                .exceptionally(_ -> null)
                .thenRun(() -> retainSnapshots(snapshots
                        .findConsistentSubset(reachableRanges)
                        .or(this::findPartialSubset)
                        .orElse(snapshots)));
    }

    /** Returns consistent snapshots that have the first keys, if the read is not to wait for the others. */
    private Optional<CutSnapshots> findPartialSubset() {
        BitSet firstRanges = new BitSet();
        CutKeys.listStoredTokens(buckets, request.keys().start())
                .forEach(token -> firstRanges.set(layout.getRange(token)));
        return allowsPartialCut ? snapshots.findConsistentSubset(firstRanges) : Optional.empty();
    }

    /** The result completes on the coordinator's loop, also if it fails. */
    private CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> requests) {
        return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync((_, _) -> {}, executor);
    }

    private List<Long> getReplicaIds(int viewRange) {
        return coordinator.getEnvironment().metadata().get().getViewReplicas(viewRange);
    }

    private CompletableFuture<Void> openSnapshot(int viewRange, long nodeId) {
        BitSet startRanges = new BitSet();
        startRanges.set(viewRange);
        ReadRequest startRequest = request.withKeys(
                        keys.listKeysIn(startRanges, layout).getFirst())
                .withSubranges(keys.keyRanges())
                .withSnapshots(SnapshotRetention.CUT_START, List.of());
        return router.startRead(viewRange, new RangeRequest.ViewRead(startRequest, false), nodeId)
                .thenAcceptAsync(result -> addSnapshot(requireNonNull(result)), executor);
    }

    private void addSnapshot(ReadResult result) {
        NodeSnapshot snapshot =
                new NodeSnapshot(result.snapshotIds().getFirst(), CutPosition.readFrom(new ByteReader(result.rows())));
        snapshots = snapshots.withMember(
                hasStaleSealFailed && isStale(snapshot.id()) ? snapshot.withAllRangesStalled() : snapshot);
    }

    /** Releases all snapshots except the members of {@code subset} that the cut needs. */
    private void retainSnapshots(CutSnapshots subset) {
        List<SnapshotId> releasedIds = new ArrayList<>(snapshots.listIds());
        snapshots = subset.removeRedundantMembers(viewRanges);
        releasedIds.removeAll(snapshots.listIds());
        router.releaseSnapshots(releasedIds);
    }

    private CompletableFuture<Void> sealSnapshots() {
        List<NodeSnapshot> members = snapshots.members();
        if (members.size() == 1 && snapshots.computeMissingRanges(viewRanges).isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Long> cursors = snapshots.computeCursors();
        return CompletableFuture.allOf(members.stream()
                .map(snapshot -> router.startRead(
                        snapshot.id().viewRange(),
                        new RangeRequest.CutSeal(
                                request.withSnapshots(SnapshotRetention.CUT, List.of(snapshot.id())), cursors)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<ViewCut> finishSeal(@Nullable Throwable failure) {
        if (failure != null
                && allowsPartialCut
                && !hasStaleSealFailed
                && snapshots.listIds().stream().anyMatch(DistributedCut::isStale)) {
            hasStaleSealFailed = true;
            retainSnapshots(CutSnapshots.EMPTY);
            return openCut();
        }
        return CompletableFuture.completedFuture(new SealedCut(
                router,
                layout,
                buckets,
                request,
                snapshots.toRetainedCut(),
                snapshots.computeMissingRanges(viewRanges).isEmpty(),
                failure));
    }

    /** Returns whether only a raised {@code max_staleness} has let the snapshot pass the gate. */
    private static boolean isStale(SnapshotId id) {
        return id.openMicros() - id.provenMicros() >= DEFAULT_MAX_STALENESS_MICROS;
    }
}
