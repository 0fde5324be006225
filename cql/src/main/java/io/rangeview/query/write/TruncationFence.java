package io.rangeview.query.write;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.StatementAttempt;
import io.rangeview.query.plan.Execution;
import io.rangeview.request.Attempt;
import io.rangeview.request.RequestException;
import io.rangeview.request.SessionSequence;
import io.rangeview.runtime.ClusterClock;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a {@code TRUNCATE}, {@code DROP} or {@code ALTER TABLE} that an ordered session no longer awaits from following the session's next write.
 * That write first records a later statement of its client on the table or keyspace, which changes nothing. The metadata group has then
 * committed the earlier statement, or refuses it.
 */
public final class TruncationFence {
    private TruncationFence() {}

    /** Returns the {@link StatementAttempt#objectHash} of the object that {@code name} describes. */
    public static long hashObjectName(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }

    public static String describeTable(String qualifiedName) {
        return "table " + qualifiedName;
    }

    public static String describeKeyspace(String name) {
        return "keyspace " + name;
    }

    /** Fails with a stale schema if one of {@code tableIds}, which the write was planned with, has changed by then. */
    static CompletableFuture<Void> commitFences(Execution execution, Attempt attempt, Collection<Integer> tableIds) {
        long nowMicros = execution.database().findClusterTimeMicros().orElse(Long.MAX_VALUE);
        SessionSequence sequence = attempt.sequence();
        // A statement supersedes another only if its timestamp is clearly higher.
        long timestampMicros = Math.max(attempt.sendMicros(), sequence == null ? 0 : sequence.number())
                + ClusterClock.TOLERANCE_MICROS;
        CompletableFuture<?>[] fences = execution.client().origin().fencedTableNames().stream()
                .map(name -> new StatementAttempt(
                        0,
                        execution.client().writerId(),
                        hashObjectName(name.contains(".") ? describeTable(name) : describeKeyspace(name)),
                        timestampMicros,
                        false,
                        execution.client().origin().connectionMicros(),
                        nowMicros,
                        false,
                        0))
                .map(fence -> execution.database().submitStatement(new MetadataCommand.RunStatement(fence, null)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(fences)
                .thenCompose(_ -> execution.database().refreshMetadata())
                .thenAccept(metadata -> tableIds.forEach(tableId -> {
                    if (metadata.schema().isPlanStale(tableId, execution.schemaVersion())) {
                        throw RequestException.createStaleSchema(tableId);
                    }
                }));
    }
}
