package io.rangeview.repair;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.metrics.LargestPartitions;
import io.rangeview.repair.digest.DigestProvider;
import io.rangeview.repair.digest.ReplicaDigests;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaObserver;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scrubs one shard's base replicas, and keeps the segment digests that result for as long as a repair is unfinished.
 *
 * <p>A repair's first phase scrubs every replica. One that has restarted, moved or been replaced since then has no digests,
 * and is scrubbed when they are requested: one replica at a time.
 */
public final class BaseScrubber implements DigestProvider, ReplicaObserver {
    /** The capacity of the histories of all replicas together, 24 MiB. It lasts for tens of seconds at a shard's peak. */
    private static final int MAX_DELTAS_PER_SHARD = 1 << 20;

    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final ShardRuntime runtime;
    private final Supplier<ClusterMetadata> metadata;
    private final IntFunction<@Nullable BaseReplica> replicaFinder;
    private final ScrubPacer pacer;
    private final LargestPartitions largestPartitions;
    private final Map<BaseReplica, ScrubbedReplica> scrubbedReplicas = new HashMap<>();

    /** The replicas whose digests were requested, and whether their scrub is a dry run. The first is being scrubbed. */
    private final SequencedMap<BaseReplica, Boolean> requestedScrubs = new LinkedHashMap<>();

    private boolean isExpiryScheduled;

    private static final class ScrubbedReplica {
        final ReplicaDigests digests;
        int runningScrubCount;
        BaseScrub.Outcome lastOutcome = BaseScrub.Outcome.CLEAN;

        ScrubbedReplica(ReplicaDigests digests) {
            this.digests = digests;
        }
    }

    public BaseScrubber(
            ShardRuntime runtime,
            Supplier<ClusterMetadata> metadata,
            IntFunction<@Nullable BaseReplica> replicaFinder,
            ScrubPacer pacer,
            LargestPartitions largestPartitions) {
        this.runtime = runtime;
        this.metadata = metadata;
        this.replicaFinder = replicaFinder;
        this.pacer = pacer;
        this.largestPartitions = largestPartitions;
    }

    void scrubRange(int range, boolean isDryRun, Consumer<BaseScrub.Result> callback) {
        BaseReplica replica = replicaFinder.apply(range);
        if (replica == null) {
            callback.accept(new BaseScrub.Result(BaseScrub.Outcome.NOT_SERVING, 0));
            return;
        }
        ScrubbedReplica scrubbed = scrubbedReplicas.computeIfAbsent(replica, this::startHistory);
        if (scrubbed.lastOutcome == BaseScrub.Outcome.WRONG_PARTIAL_ROWS
                && !replica.getPendingWork().sweptViewIds().isEmpty()) {
            // The views keep the wrong totals until the sweep has ended.
            callback.accept(new BaseScrub.Result(scrubbed.lastOutcome, 0));
            return;
        }
        scrubbed.runningScrubCount++;
        new BaseScrub(runtime, pacer, largestPartitions, replica, scrubbed.digests, isDryRun).start(result -> {
            scrubbed.runningScrubCount--;
            scrubbed.lastOutcome = result.outcome();
            callback.accept(result);
        });
    }

    @Override
    public @Nullable ReplicaDigests findDigests(BaseReplica replica) {
        ScrubbedReplica scrubbed = scrubbedReplicas.get(replica);
        return scrubbed == null ? null : scrubbed.digests;
    }

    @Override
    public boolean requestScrub(BaseReplica replica, boolean isDryRun) {
        ScrubbedReplica scrubbed = scrubbedReplicas.get(replica);
        BaseScrub.Outcome lastOutcome = scrubbed == null ? BaseScrub.Outcome.CLEAN : scrubbed.lastOutcome;
        boolean isUseful = (scrubbed == null || scrubbed.runningScrubCount == 0)
                && !(isDryRun
                        && (lastOutcome == BaseScrub.Outcome.DRIFTED
                                || lastOutcome == BaseScrub.Outcome.WRONG_PARTIAL_ROWS));
        if (isUseful && requestedScrubs.putIfAbsent(replica, isDryRun) == null && requestedScrubs.size() == 1) {
            runtime.loop().execute(this::startRequestedScrub);
        }
        return lastOutcome == BaseScrub.Outcome.CLEAN;
    }

    @Override
    public void handleBatch(BaseReplica replica, AppliedBatch batch) {
        ReplicaDigests digests = findDigests(replica);
        if (digests != null) {
            digests.addRecord(batch.record());
        }
    }

    @Override
    public void handleVerified(BaseReplica replica, long index, long chain) {}

    @Override
    public void handleClose(BaseReplica replica) {
        scrubbedReplicas.remove(replica);
    }

    private void startRequestedScrub() {
        Map.Entry<BaseReplica, Boolean> request = requestedScrubs.firstEntry();
        scrubRange(request.getKey().getRange(), request.getValue(), _ -> {
            requestedScrubs.pollFirstEntry();
            if (!requestedScrubs.isEmpty()) {
                runtime.loop().execute(this::startRequestedScrub);
            }
        });
    }

    private ScrubbedReplica startHistory(BaseReplica replica) {
        ClusterMetadata cluster = metadata.get();
        int replicaCount = Math.ceilDiv(
                cluster.identity().rangeCount() * cluster.replicaLayout().replicaCount(),
                Math.max(
                                cluster.replicaLayout().replicaCount(),
                                cluster.members().size())
                        * runtime.shardCount());
        int capacity = pacer.faults().getChunkSize(MAX_DELTAS_PER_SHARD / replicaCount);
        scheduleExpiry();
        return new ScrubbedReplica(new ReplicaDigests(replica.getAppliedIndex(), capacity));
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            runtime.loop().schedule(EXPIRY_INTERVAL_NANOS, this::releaseUnneededDigests);
        }
    }

    private void releaseUnneededDigests() {
        isExpiryScheduled = false;
        if (!metadata.get().hasUnfinishedJob(JobKind.REPAIR)) {
            scrubbedReplicas.values().removeIf(scrubbed -> scrubbed.runningScrubCount == 0);
        }
        if (!scrubbedReplicas.isEmpty()) {
            scheduleExpiry();
        }
    }
}
