package io.rangeview.repair.digest;

import io.rangeview.runtime.ShardCalls;
import java.util.function.Consumer;

/** Obtains digests through all shards of this node, because a shard talks only to the owners of its own base ranges. */
public record DigestFetcher(ShardCalls<DigestClient> clients) {
    /** Runs {@code callback} on the caller's loop, once each query is answered or all its replicas have failed to. */
    public void fetchDigests(DigestRequest request, Consumer<DigestAnswers> callback) {
        clients.<DigestAnswers>callAllShards((client, done) -> client.requestDigests(request, done), shardAnswers -> {
            DigestAnswers answers = new DigestAnswers();
            shardAnswers.forEach(answers::addAll);
            callback.accept(answers);
        });
    }
}
