package io.rangeview.table.migration.bounds;

import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.state.RowBounds;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the {@link RowBounds} of one shard's base replicas whose rows are from release 0.3.0 or earlier, one at a time and leaders first.
 * Until then, each write of such a leader waits for another replica's delta chain.
 */
public final class RowBoundsScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowBoundsScanner.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int CHUNK_BYTES = 256 << 10;

    private final ShardRuntime runtime;
    private final MaintenanceBudget budget;
    private final Supplier<List<BaseReplica>> replicaLister;

    /** A drifted one is not scanned again. A repair replaces it by another object. */
    private final Set<BaseReplica> scannedReplicas = new HashSet<>();

    public RowBoundsScanner(ShardRuntime runtime, MaintenanceBudget budget, Supplier<List<BaseReplica>> replicaLister) {
        this.runtime = runtime;
        this.budget = budget;
        this.replicaLister = replicaLister;
    }

    public void start() {
        runtime.loop().schedule(INTERVAL_NANOS, this::scanNextReplica);
    }

    private void scanNextReplica() {
        scannedReplicas.removeIf(BaseReplica::isClosed);
        replicaLister.get().stream()
                .filter(replica -> !replica.getRowBounds().isComplete() && !scannedReplicas.contains(replica))
                .max(Comparator.comparing(replica -> replica.getRaftGroup().isLeader()))
                .ifPresentOrElse(this::openScan, this::start);
    }

    private void openScan(BaseReplica replica) {
        scannedReplicas.add(replica);
        runtime.backgroundWorkers()
                .<Optional<RowBoundsScan>>submit(
                        () -> RowBoundsScan.open(replica.getStore(), replica.getKeyspace(), replica.getRowBounds()),
                        scan -> scan.ifPresentOrElse(openScan -> scanChunk(replica, openScan), this::start));
    }

    private void scanChunk(BaseReplica replica, RowBoundsScan scan) {
        long nowMicros = runtime.clusterClock().getTimeMicros();
        runtime.backgroundWorkers()
                .submit(() -> CheckedRead.run(() -> scan.scanChunk(CHUNK_BYTES, nowMicros)), hasMore -> {
                    if (Boolean.TRUE.equals(hasMore.value()) && !replica.isClosed()) {
                        budget.paceRead(MaintenancePriority.SCRUB, CHUNK_BYTES, 0, () -> scanChunk(replica, scan));
                        return;
                    }
                    scan.close();
                    if (hasMore.driftCause() != null) {
                        LOGGER.warn(
                                "Range {} needs 'rangeview repair', because {}. Until then its writes take one more round trip"
                                        + " while this node leads it",
                                replica.getRange(),
                                hasMore.driftCause());
                    }
                    scanNextReplica();
                });
    }
}
