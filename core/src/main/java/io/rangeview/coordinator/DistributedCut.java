package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutPosition;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ViewCut} of one snapshot on each of as few nodes as possible. It opens in two steps, on one event loop:
 *
 * <ol>
 *   <li>Each node opens a snapshot of all view ranges that it can serve, returns its cursors, and records the frames that follow. This
 *       repeats until each view range has a snapshot. If one snapshot has them all, it is the cut.
 *   <li>The cut is the highest cursor of each base range. Each node waits until it has reached those, and adds the recorded rows up
 *       to them to its snapshot.
 * </ol>
 *
 * Later writes change neither step, so it ends under any load.
 */
final class DistributedCut implements ViewCut {
    private final ReadRouter router;
    private final ShardCoordinator coordinator;
    private final RangeLayout layout;
    private final @Nullable ViewBuckets buckets;
    private final ReadRequest request;
    private final CutKeys keys;
    private final BitSet viewRanges;
    private final List<NodeSnapshot> snapshots = new ArrayList<>();

    /** Step 2. Its failure is that of each read, because a new cut may succeed as after any lost snapshot. */
    private CompletableFuture<Void> seal = new CompletableFuture<>();

    private record NodeSnapshot(SnapshotId id, CutPosition position) {}

    DistributedCut(ReadRouter router, ShardCoordinator coordinator, Table view, ReadRequest request, CutKeys keys) {
        this.router = router;
        this.coordinator = coordinator;
        this.layout = coordinator.getEnvironment().metadata().get().getLayout();
        this.buckets = ViewBuckets.findBuckets(view);
        this.request = request;
        this.keys = keys;
        this.viewRanges = keys.computeViewRanges(layout);
    }

    /** Call it on the coordinator's loop, which {@code executor} must use. */
    CompletableFuture<ViewCut> openCut(Executor executor) {
        return openSnapshots(executor)
                .<ViewCut>thenApply(_ -> {
                    seal = sealSnapshots();
                    return this;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        close();
                    }
                });
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest read) {
        List<SnapshotId> ids = CutKeys.listStoredTokens(buckets, read.keys().start()).stream()
                .map(token -> findSnapshotId(layout.getRange(token)))
                .toList();
        return seal.thenCompose(_ -> router.readRows(read.withSnapshots(SnapshotRetention.CUT, ids)))
                .thenApply(result -> result.withSnapshotIds(List.of()));
    }

    @Override
    public void close() {
        router.releaseSnapshots(snapshots.stream().map(NodeSnapshot::id).toList());
    }

    private SnapshotId findSnapshotId(int viewRange) {
        return snapshots.stream()
                .filter(snapshot -> snapshot.position().viewRanges().get(viewRange))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cut lacks view range " + viewRange))
                .id();
    }

    private BitSet computeMissingRanges() {
        BitSet missingRanges = (BitSet) viewRanges.clone();
        snapshots.forEach(snapshot -> missingRanges.andNot(snapshot.position().viewRanges()));
        return missingRanges;
    }

    /** The view range of a node's request selects the shard that serves all its reads, so the order starts at a random one. */
    private CompletableFuture<Void> openSnapshots(Executor executor) {
        int[] missingRanges = computeMissingRanges().stream().toArray();
        if (missingRanges.length == 0) {
            return CompletableFuture.completedFuture(null);
        }
        CoordinatorEnvironment environment = coordinator.getEnvironment();
        int firstIndex = environment.runtime().random().nextInt(missingRanges.length);
        Set<Long> chosenNodeIds = new HashSet<>();
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        for (int offset = 0; offset < missingRanges.length; offset++) {
            int range = missingRanges[(firstIndex + offset) % missingRanges.length];
            List<Long> replicaIds = environment.metadata().get().getViewReplicas(range);
            long nodeId = coordinator.getSelector().chooseNode(replicaIds, chosenNodeIds);
            if (chosenNodeIds.add(nodeId)) {
                requests.add(
                        router.startRead(range, new RangeRequest.ViewRead(createStartRequest(range), false), nodeId)
                                .thenAcceptAsync(result -> addSnapshot(requireNonNull(result)), executor));
            }
        }
        return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> openSnapshots(executor));
    }

    private ReadRequest createStartRequest(int viewRange) {
        BitSet startRanges = new BitSet();
        startRanges.set(viewRange);
        return request.withKeys(keys.listKeysIn(startRanges, layout).getFirst())
                .withSubranges(keys.keyRanges())
                .withSnapshots(SnapshotRetention.CUT_START, List.of());
    }

    /** A snapshot that has all view ranges cannot advance, so it replaces the others. */
    private void addSnapshot(ReadResult result) {
        CutPosition position = CutPosition.readFrom(new ByteReader(result.rows()));
        if (position.viewRanges().equals(viewRanges)) {
            close();
            snapshots.clear();
        } else if (!position.viewRanges().intersects(computeMissingRanges())) {
            router.releaseSnapshots(result.snapshotIds());
            return;
        }
        snapshots.add(new NodeSnapshot(result.snapshotIds().getFirst(), position));
    }

    private CompletableFuture<Void> sealSnapshots() {
        if (snapshots.size() == 1) {
            return CompletableFuture.completedFuture(null);
        }
        List<Long> cursors = IntStream.range(0, layout.rangeCount())
                .mapToObj(baseRange -> snapshots.stream()
                        .mapToLong(snapshot -> snapshot.position().cursors().get(baseRange))
                        .max()
                        .orElseThrow())
                .toList();
        return CompletableFuture.allOf(snapshots.stream()
                .map(snapshot -> router.startRead(
                        snapshot.id().viewRange(),
                        new RangeRequest.CutSeal(
                                request.withSnapshots(SnapshotRetention.CUT, List.of(snapshot.id())), cursors)))
                .toArray(CompletableFuture<?>[]::new));
    }
}
