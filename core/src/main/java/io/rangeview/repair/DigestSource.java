package io.rangeview.repair;

import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ShardContext;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scrubs one base replica, and states its segment digests from the last clean scrub. */
final class DigestSource {
    private final ShardContext context;
    private final BaseReplica replica;
    private final ArrayDeque<Query> queries = new ArrayDeque<>();
    private @Nullable SegmentDigests digests;
    private int runningScrubCount;
    private boolean isKnownToHaveDrifted;

    private record Query(DigestMessage.Request request, Consumer<@Nullable Long> callback) {}

    DigestSource(ShardContext context, BaseReplica replica) {
        this.context = context;
        this.replica = replica;
    }

    boolean isClosed() {
        return replica.isClosed();
    }

    void scrubReplica(ScrubOptions options, Consumer<BaseScrub.Result> callback) {
        runningScrubCount++;
        new BaseScrub(context, replica, options, result -> {
                    runningScrubCount--;
                    digests = result.digests();
                    isKnownToHaveDrifted = result.isDrifted();
                    callback.accept(result);
                })
                .start();
    }

    /** Passes the majority's digest to {@code callback}, or null. Without scrubbed digests, it starts a scrub. */
    void findDigest(DigestMessage.Request request, Consumer<@Nullable Long> callback) {
        if (replica.getEpoch() != request.epoch()
                || request.viewRange() >= replica.getKeyspace().layout().rangeCount()) {
            callback.accept(null);
            return;
        }
        replica.getVerifier().awaitVerified(request.index(), isVerified -> {
            if (!isVerified) {
                callback.accept(null);
                return;
            }
            queries.addLast(new Query(request, callback));
            if (queries.size() == 1) {
                answerFirstQuery();
            }
        });
    }

    private void answerFirstQuery() {
        DigestMessage.Request request = queries.getFirst().request();
        SegmentDigests currentDigests = digests;
        replica.readSnapshot(
                context.getRuntime().backgroundWorkers(),
                snapshot -> computeDigest(new ChangeLog(snapshot, replica.getKeyspace()), currentDigests, request),
                digest -> {
                    if (digest != null && digest.isEmpty() && request.sinceIndex() == 0) {
                        scrubIfUseful(request.options());
                    }
                    queries.removeFirst().callback().accept(digest == null ? null : digest.orElse(null));
                    if (!queries.isEmpty()) {
                        answerFirstQuery();
                    }
                });
    }

    private Optional<Long> computeDigest(
            ChangeLog changeLog, @Nullable SegmentDigests scrubbed, DigestMessage.Request request) {
        SegmentDigests start = request.sinceIndex() == 0
                ? scrubbed
                : SegmentDigests.createZero(
                        request.sinceIndex(),
                        request.viewId(),
                        replica.getKeyspace().layout());
        return start == null
                ? Optional.empty()
                : start.computeDigest(changeLog, request.viewId(), request.viewRange(), request.index());
    }

    private void scrubIfUseful(ScrubOptions options) {
        if (runningScrubCount == 0 && !(isKnownToHaveDrifted && options.isDryRun())) {
            scrubReplica(options, _ -> {});
        }
    }
}
