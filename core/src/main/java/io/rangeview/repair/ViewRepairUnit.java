package io.rangeview.repair;

import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.schema.Table;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.subscriber.IncomingFeed;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each segment of one view replica with the base majority's digest at that segment's cursor, rebuilds the
 * segments that differ, and compares those again in a later attempt.
 */
final class ViewRepairUnit implements RepairUnit {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewRepairUnit.class);
    private static final int MAX_REBUILD_ROUNDS = 5;

    private final JobEnvironment environment;
    private final ViewRangeId id;
    private final ScrubOptions options;
    private final RepairFindings findings;
    /** By base range, the segments that no scan has matched yet. */
    private final BitSet uncheckedSegments = new BitSet();

    private final BitSet rebuiltSegments = new BitSet();
    private int rebuildRoundCount;

    ViewRepairUnit(
            JobEnvironment environment,
            ViewRangeId id,
            JobSpecification specification,
            ScrubOptions options,
            RepairFindings findings) {
        this.environment = environment;
        this.id = id;
        this.options = options;
        this.findings = findings;
        uncheckedSegments.set(specification.firstRange(), specification.lastRange() + 1);
    }

    @Override
    public void runAttempt(Consumer<Optional<String>> callback) {
        Runnable finishAttempt = () -> callback.accept(describeRemainder());
        if (!environment.gate().getStatus(id.viewId(), id.range()).isReady()) {
            finishAttempt.run();
            return;
        }
        getWorkers()
                .submit(
                        () -> new ViewScrub(environment.viewStorage(), environment.gate(), id, options.isDryRun()),
                        scan -> requestDigests(scan, expectedDigests -> {
                            if (expectedDigests.isEmpty()) {
                                scan.close();
                                finishAttempt.run();
                            } else {
                                scanChunks(scan, () -> compareDigests(scan, expectedDigests, finishAttempt));
                            }
                        }));
    }

    /** Obtains the digests of the unchecked segments that equal the base at one index; the others are retried later. */
    private void requestDigests(ViewScrub scan, Consumer<Map<Integer, Long>> callback) {
        List<DigestMessage.Request> requests = new ArrayList<>();
        for (IncomingFeed feed : scan.getFeeds()) {
            FeedPosition position = feed.findPosition(id.range());
            if (uncheckedSegments.get(feed.getBaseRange()) && position != null && position.isExact()) {
                requests.add(new DigestMessage.Request(
                        0,
                        id.viewId(),
                        id.range(),
                        feed.getBaseRange(),
                        feed.getEpoch(),
                        0,
                        position.cursor(),
                        options));
            }
        }
        Map<Integer, Long> digests = new TreeMap<>();
        Set<Integer> answeredRanges = new HashSet<>();
        if (requests.isEmpty()) {
            callback.accept(digests);
        }
        for (DigestMessage.Request request : requests) {
            environment.requestDigest(request, digest -> {
                digest.ifPresent(value -> digests.put(request.baseRange(), value));
                answeredRanges.add(request.baseRange());
                if (answeredRanges.size() == requests.size()) {
                    callback.accept(digests);
                }
            });
        }
    }

    private void scanChunks(ViewScrub scan, Runnable callback) {
        int chunkBytes = environment.context().getFaults().getChunkSize(ScrubOptions.CHUNK_BYTES);
        getWorkers().submit(() -> scan.scanChunk(chunkBytes), hasMore -> {
            if (hasMore) {
                options.scheduleNextChunk(environment.context(), () -> scanChunks(scan, callback));
            } else {
                scan.close();
                environment
                        .context()
                        .getStatistics()
                        .getLargestPartitions()
                        .recordScan(
                                id.range(), List.of(id.viewId()), scan.getScan().getPartitionSizes());
                callback.run();
            }
        });
    }

    private void compareDigests(ViewScrub scan, Map<Integer, Long> expectedDigests, Runnable callback) {
        BitSet driftedSegments = new BitSet();
        long rebuiltRowCount = 0;
        for (Map.Entry<Integer, Long> expected : expectedDigests.entrySet()) {
            int baseRange = expected.getKey();
            boolean isMatching = scan.matchesDigest(baseRange, expected.getValue());
            driftedSegments.set(baseRange, !isMatching);
            uncheckedSegments.set(baseRange, !isMatching && !options.isDryRun());
            rebuiltRowCount += isMatching && rebuiltSegments.get(baseRange)
                    ? scan.getScan().getRowCount(baseRange)
                    : 0;
        }
        findings.addScannedBytes(scan.getScan().getScannedBytes());
        findings.addSegments(
                (int) driftedSegments.stream()
                        .filter(baseRange -> !rebuiltSegments.get(baseRange))
                        .count(),
                rebuiltRowCount);
        if (driftedSegments.isEmpty() || options.isDryRun()) {
            callback.run();
        } else {
            rebuildSegments(driftedSegments, callback);
        }
    }

    private void rebuildSegments(BitSet driftedSegments, Runnable callback) {
        LOGGER.warn(
                "View {} range {}: rebuilding the drifted segments from base ranges {}",
                id.viewId(),
                id.range(),
                driftedSegments);
        if (++rebuildRoundCount > MAX_REBUILD_ROUNDS) {
            findings.failJob(describeRange() + " still differs from base ranges " + driftedSegments + " after "
                    + MAX_REBUILD_ROUNDS + " rebuilds");
        }
        rebuiltSegments.or(driftedSegments);
        environment.<Boolean>callAllShards(
                (shard, done) -> {
                    shard.getViews().rebuildSegments(id.viewId(), id.range(), driftedSegments::get);
                    shard.getViews().flushStore(() -> done.accept(true));
                },
                _ -> callback.run());
    }

    private Optional<String> describeRemainder() {
        return uncheckedSegments.isEmpty()
                ? Optional.empty()
                : Optional.of(describeRange() + " cannot be compared with base range " + uncheckedSegments.nextSetBit(0)
                        + ": a segment is incomplete, or a base range has no majority");
    }

    private String describeRange() {
        Table view = environment.context().getMetadata().schema().findTable(id.viewId());
        return "range " + id.range() + " of view "
                + (view == null ? String.valueOf(id.viewId()) : view.getQualifiedName());
    }

    private WorkerPool getWorkers() {
        return environment.context().getRuntime().backgroundWorkers();
    }
}
