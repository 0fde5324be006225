package io.rangeview.repair.digest;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.replica.BaseReplica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers digest requests from one shard's base replicas. A request waits until each query's index is verified, then for
 * the change log if a query needs it. Both waits have a timeout, and every request gets one response.
 */
public final class DigestServer {
    private static final long[] NO_DIGESTS = {};

    private final RangeLayout layout;
    private final IntFunction<@Nullable BaseReplica> replicaFinder;
    private final DigestProvider provider;
    private final ChangeLogReader changeLogReader;

    /** One request, until its response is sent. */
    private final class Exchange {
        private final Consumer<DigestResponse> responder;
        private final DigestRequest request;
        private final SegmentSelection selection;
        private final List<long[]> answers;
        private final List<ChangeLogReader.Read> reads = new ArrayList<>();
        private int unverifiedCount;
        private boolean isScrubPending;

        Exchange(Consumer<DigestResponse> responder, DigestRequest request) {
            this.responder = responder;
            this.request = request;
            this.selection = new SegmentSelection(request.viewId(), request.viewRanges());
            this.answers = new ArrayList<>(Collections.nCopies(request.queries().size(), NO_DIGESTS));
        }

        void startQueries() {
            unverifiedCount = 1;
            for (int queryIndex = 0; queryIndex < answers.size(); queryIndex++) {
                startQuery(queryIndex);
            }
            finishVerification();
        }

        private void startQuery(int queryIndex) {
            DigestQuery query = request.queries().get(queryIndex);
            BaseReplica replica = replicaFinder.apply(query.baseRange());
            if (replica == null || replica.getEpoch() != query.epoch()) {
                return;
            }
            unverifiedCount++;
            replica.getVerifier().awaitVerified(query.index(), isVerified -> {
                if (isVerified && query.sinceIndex() == 0) {
                    answerDigests(queryIndex, replica, query.index());
                } else if (isVerified) {
                    long[] zeros = new long[request.viewRanges().size()];
                    answerFromChangeLog(queryIndex, replica, zeros, query.sinceIndex(), query.index());
                }
                finishVerification();
            });
        }

        private void answerDigests(int queryIndex, BaseReplica replica, long index) {
            ReplicaDigests source = provider.findDigests(replica);
            long knownIndex = source == null ? index : Math.max(index, source.getOldestIndex());
            long[] digests = source == null ? null : source.computeDigests(selection, knownIndex);
            if (digests == null) {
                isScrubPending |= provider.requestScrub(replica, request.isDryRun());
            } else {
                answerFromChangeLog(queryIndex, replica, digests, knownIndex, index);
            }
        }

        /** Moves {@code digests} from {@code fromIndex} to {@code toIndex}, in either direction, and answers with them. */
        private void answerFromChangeLog(
                int queryIndex, BaseReplica replica, long[] digests, long fromIndex, long toIndex) {
            if (fromIndex == toIndex) {
                answers.set(queryIndex, digests);
                return;
            }
            reads.add(new ChangeLogReader.Read(
                    replica,
                    Math.min(fromIndex, toIndex),
                    Math.max(fromIndex, toIndex),
                    selection.createAccumulator(digests, toIndex > fromIndex ? 1 : -1),
                    () -> answers.set(queryIndex, digests)));
        }

        private void finishVerification() {
            if (--unverifiedCount == 0) {
                changeLogReader.submitReads(reads, this::sendResponse);
            }
        }

        private void sendResponse() {
            responder.accept(new DigestResponse(answers, isScrubPending));
        }
    }

    public DigestServer(
            ShardRuntime runtime,
            RangeLayout layout,
            IntFunction<@Nullable BaseReplica> replicaFinder,
            DigestProvider provider) {
        this.layout = layout;
        this.replicaFinder = replicaFinder;
        this.provider = provider;
        this.changeLogReader = new ChangeLogReader(runtime);
    }

    /** Ignores a malformed request. */
    void handleRequest(DigestRequest request, Consumer<DigestResponse> responseSender) {
        boolean isValid = !request.viewRanges().isEmpty()
                && (long) request.viewRanges().size() * request.queries().size() <= DigestRequest.MAX_DIGEST_COUNT
                && request.viewRanges().stream().allMatch(viewRange -> viewRange < layout.rangeCount())
                && request.queries().stream().allMatch(query -> query.sinceIndex() >= 0 && query.index() >= 0);
        if (isValid) {
            new Exchange(responseSender, request).startQueries();
        }
    }
}
