package io.rangeview.repair;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.repair.digest.DigestQuery;
import io.rangeview.repair.digest.DigestRequest;
import io.rangeview.runtime.ShardCalls;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scrubs each of this node's base replicas until it is clean. A drifted one is replaced between two attempts. */
public record BaseRepairPhase(
        long nodeId,
        Supplier<ClusterMetadata> metadata,
        ShardCalls<BaseScrubber> scrubbers,
        DigestFetcher digests,
        JobSpecification specification,
        RepairFindings findings)
        implements RepairPhase {
    /** An error that outlasts this many replacements is no drift. */
    private static final int MAX_REPLACEMENT_COUNT = 5;

    @Override
    public List<Long> listUnitIds(ClusterMetadata current) {
        return current.findHeldRanges(nodeId).stream()
                .filter(specification::containsRange)
                .mapToObj(Long::valueOf)
                .toList();
    }

    @Override
    public List<Long> pollUnits(Deque<Long> readyUnitIds) {
        return List.of(readyUnitIds.removeFirst());
    }

    @Override
    public void runAttempt(List<Long> unitIds, Consumer<Attempt> callback) {
        int range = Math.toIntExact(unitIds.getFirst());
        scrubbers.<BaseScrub.Result>callShard(
                range, (scrubber, done) -> scrubber.scrubRange(range, specification.isDryRun(), done), result -> {
                    findings.addScannedBytes(result.scannedBytes());
                    switch (result.outcome()) {
                        case CLEAN -> callback.accept(new Attempt(unitIds, null));
                        case DRIFTED -> {
                            findings.addDriftedBaseRange(range);
                            callback.accept(
                                    specification.isDryRun()
                                            ? new Attempt(unitIds, null)
                                            : awaitReplacement(range, result.unreplacedDamage()));
                        }
                        case WRONG_PARTIAL_ROWS -> {
                            findings.addDriftedBaseRange(range);
                            callback.accept(specification.isDryRun() ? new Attempt(unitIds, null) : Attempt.WAITING);
                        }
                        case UNCONFIRMED -> callback.accept(createStall(range));
                        case NOT_SERVING -> checkOtherReplicas(range, callback);
                    }
                });
    }

    /** A replaced base replica is flushed before it serves, and so before it can be scrubbed. */
    @Override
    public void makeDurable(Runnable callback) {
        callback.run();
    }

    private Attempt awaitReplacement(int range, @Nullable String unreplacedDamage) {
        if (unreplacedDamage == null) {
            if (findings.countReplacement(range) > MAX_REPLACEMENT_COUNT) {
                findings.failJob("the scan of base range " + range + " still fails after " + MAX_REPLACEMENT_COUNT
                        + " replacements of its replica; the node's log names the error");
            }
            return Attempt.WAITING;
        }
        String cause = "in base range " + range + ", " + unreplacedDamage;
        if (metadata.get().getReplicas(range).size() == 1) {
            findings.failJob(cause);
        }
        return new Attempt(List.of(), cause);
    }

    /** The replica is being restored, which can end only if another one serves. Any that does can state an empty change. */
    private void checkOtherReplicas(int range, Consumer<Attempt> callback) {
        DigestQuery query =
                new DigestQuery(range, metadata.get().ranges().get(range).epoch(), 1, 1);
        digests.fetchDigests(
                new DigestRequest(0, List.of(range), List.of(query), true),
                answers -> callback.accept(answers.findDigests(query) == null ? createStall(range) : Attempt.WAITING));
    }

    private static Attempt createStall(int range) {
        return new Attempt(
                List.of(),
                "base range " + range + " has no majority of matching replicas to confirm or replace this node's");
    }
}
