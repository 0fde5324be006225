package io.rangeview.restore;

import io.rangeview.repair.DigestMessage;
import io.rangeview.repair.JobEnvironment;
import io.rangeview.repair.ScrubOptions;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.subscriber.CopiedSegment;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the segments on which two replicas of a view range agree, so that drift is not copied. Their snapshots are at
 * different indexes, and the base range's change log supplies the digest delta between those. No base row is read.
 */
final class PeerComparison {
    private final JobEnvironment environment;
    private final ViewRangeId id;
    private final Consumer<Result> callback;
    private final List<CopiedSegment> segments;
    private final BitSet differingSegments = new BitSet();
    private int remainingCount;

    /**
     * The outcome for each base range.
     *
     * @param segments the positions of the source's rows; {@link CopiedSegment#REJECTED} unless the witness confirms them
     * @param differingSegments those in which one of the two has drifted
     */
    record Result(List<CopiedSegment> segments, BitSet differingSegments) {
        /** Counts the rejected segments that a later comparison may accept. */
        long countUnavailableSegments() {
            return segments.stream().filter(segment -> !segment.isComplete()).count() - differingSegments.cardinality();
        }
    }

    PeerComparison(JobEnvironment environment, ViewRangeId id, Consumer<Result> callback) {
        this.environment = environment;
        this.id = id;
        this.callback = callback;
        this.remainingCount = environment.context().getLayout().rangeCount();
        this.segments = new ArrayList<>(Collections.nCopies(remainingCount, CopiedSegment.REJECTED));
    }

    void compareSummaries(List<HashedSegment> source, List<HashedSegment> witness) {
        for (int baseRange = 0; baseRange < segments.size(); baseRange++) {
            compareSegment(baseRange, source.get(baseRange), witness.get(baseRange));
        }
    }

    private void compareSegment(int baseRange, HashedSegment source, HashedSegment witness) {
        CopiedSegment combined = source.segment().combine(witness.segment());
        if (!combined.isComplete()) {
            finishSegment();
        } else if (source.digest() == witness.digest()) {
            // The rows are right at one of the two indexes, and the catch-up covers the entries between them.
            segments.set(baseRange, combined);
            finishSegment();
        } else if (source.getIndex() == witness.getIndex()) {
            differingSegments.set(baseRange);
            finishSegment();
        } else {
            compareAcrossIndexes(baseRange, source, witness, combined.position());
        }
    }

    private void compareAcrossIndexes(int baseRange, HashedSegment source, HashedSegment witness, FeedPosition span) {
        DigestMessage.Request request = new DigestMessage.Request(
                0,
                id.viewId(),
                id.range(),
                baseRange,
                source.segment().epoch(),
                span.cursor(),
                span.highWaterMark(),
                new ScrubOptions(true, true));
        long storedDelta = Long.signum(source.getIndex() - witness.getIndex()) * (source.digest() - witness.digest());
        environment.requestDigest(request, delta -> {
            if (delta.isPresent() && delta.get() == storedDelta) {
                segments.set(baseRange, source.segment());
            } else if (delta.isPresent()) {
                differingSegments.set(baseRange);
            }
            finishSegment();
        });
    }

    private void finishSegment() {
        if (--remainingCount == 0) {
            callback.accept(new Result(segments, differingSegments));
        }
    }
}
