package io.rangeview.query.write;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.ValueGenerator;
import io.rangeview.request.Attempt;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.ResendHash;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that a driver resends from being applied twice. Each write gets a {@link ResendHash}, by which its range
 * recognizes a later attempt.
 *
 * <p>A claim is a write without operations. It records a hash, and times out if the range knows the hash already. A request
 * needs one if its attempts write to different partitions, and if it is refused before any range has seen its hashes.
 */
final class ResendGuard {
    private final Execution execution;
    private final List<CompiledWrite> statements;
    private final IntFunction<Scope> scopes;

    /** Null until a batch needs it. */
    private @Nullable Map<Integer, String> tableNamesById;

    ResendGuard(Execution execution, List<CompiledWrite> statements, IntFunction<Scope> scopes) {
        this.execution = execution;
        this.statements = statements;
        this.scopes = scopes;
    }

    /** Passes the {@code writes} of the statements to {@code sender}, with hashes if the driver resends. */
    CompletableFuture<QueryResult> sendWrites(
            List<PartitionWrite> plannedWrites, Function<List<PartitionWrite>, CompletableFuture<QueryResult>> sender) {
        RequestOrigin origin = execution.client().origin();
        return origin.attempt() == null || origin.fencedTableNames().isEmpty()
                ? sendHashedWrites(plannedWrites, sender)
                : TruncationFence.commitFences(execution, origin.attempt(), listTableIds())
                        .thenCompose(_ -> sendHashedWrites(plannedWrites, sender));
    }

    private CompletableFuture<QueryResult> sendHashedWrites(
            List<PartitionWrite> plannedWrites, Function<List<PartitionWrite>, CompletableFuture<QueryResult>> sender) {
        List<PartitionWrite> writes = hasChangedTable() ? markDoubtful(plannedWrites) : plannedWrites;
        if (getRequestHash() == 0 || writes.isEmpty()) {
            return sender.apply(writes);
        }
        List<PartitionWrite> hashedWrites = addResendHashes(writes);
        PartitionWrite claim = findClaimOfGeneratedKey(hashedWrites);
        if (hasIncrements()) {
            return sendIncrements(writes, claim, sender);
        }
        CompletableFuture<QueryResult> result = claim == null
                ? sender.apply(hashedWrites)
                : execution.database().write(claim).thenCompose(_ -> sender.apply(hashedWrites));
        return result.exceptionallyCompose(failure -> confirmRefusal(failure, writes));
    }

    /**
     * Several processes of one host send equal increments with equal timestamps, so a known hash gets a challenge, which the Python
     * driver answers only in a request's first attempt. The answer repeats every partition, so with several, a claim decides for all.
     *
     * @param writes without hashes
     */
    private CompletableFuture<QueryResult> sendIncrements(
            List<PartitionWrite> writes,
            @Nullable PartitionWrite generatedKeyClaim,
            Function<List<PartitionWrite>, CompletableFuture<QueryResult>> sender) {
        Attempt attempt = execution.client().origin().attempt();
        if (attempt != null && attempt.isConfirmed()) {
            // A challenge after a truncation has left no hash, and a broken connection may still cause a resend.
            return execution
                    .database()
                    .write(createClaim(
                            writes.getFirst().tableId(), writes.getFirst().partitionKey(), null))
                    .exceptionallyCompose(failure -> isKnownHash(Failures.getCause(failure))
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(_ -> sender.apply(writes));
        }
        PartitionWrite claim = generatedKeyClaim == null && writes.size() > 1
                ? createClaim(writes.getFirst().tableId(), writes.getFirst().partitionKey(), null)
                : generatedKeyClaim;
        CompletableFuture<QueryResult> result = claim == null
                ? sender.apply(addResendHashes(writes))
                : execution.database().write(claim).thenCompose(_ -> sender.apply(writes));
        return result.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                RequestException.hasCode(Failures.getCause(failure), RequestException.Code.EARLIER_ATTEMPT)
                        ? RequestException.createChallenge("it may be the resend of an applied increment")
                        : failure));
    }

    private static boolean isKnownHash(Throwable failure) {
        return RequestException.hasCode(failure, RequestException.Code.EARLIER_ATTEMPT)
                || RequestException.hasCode(failure, RequestException.Code.PENDING_ATTEMPT);
    }

    private List<PartitionWrite> addResendHashes(List<PartitionWrite> writes) {
        List<PartitionWrite> hashedWrites = new ArrayList<>(writes.size());
        for (PartitionWrite write : writes) {
            hashedWrites.add(write.withResendHash(computeHash(write.tableId(), write.partitionKey())));
        }
        return hashedWrites;
    }

    private boolean hasIncrements() {
        for (int index = 0; index < statements.size(); index++) {
            if (statements.get(index).hasIncrements()) {
                return true;
            }
        }
        return false;
    }

    private List<PartitionWrite> markDoubtful(List<PartitionWrite> writes) {
        Attempt.Confirmation confirmation = findClaimOfGeneratedKey(addResendHashes(writes)) == null
                ? Attempt.Confirmation.DOUBTFUL
                : Attempt.Confirmation.DOUBTFUL_WITH_GENERATED_KEY;
        return writes.stream()
                .map(write -> write.timestamp().attempt() == null ? write : write.withConfirmation(confirmation))
                .toList();
    }

    /** A confirmation holds only for the tables as they were at its challenge. */
    private boolean hasChangedTable() {
        RequestOrigin origin = execution.client().origin();
        Schema earlierSchema = origin.earlierSchema();
        if (origin.attempt() == null || earlierSchema.version() == execution.schemaVersion()) {
            return false;
        }
        Schema schema = execution.database().getMetadata().schema();
        return listTableIds().stream()
                .anyMatch(tableId -> earlierSchema.findTable(tableId) == null
                        || schema.isPlanStale(tableId, earlierSchema.version()));
    }

    /** The checks that precede a write, and those of its other partitions, can fail although its first attempt was applied. */
    private CompletableFuture<QueryResult> confirmRefusal(Throwable failure, List<PartitionWrite> writes) {
        Throwable cause = Failures.getCause(failure);
        boolean isInvalid = (writes.size() > 1
                        && cause instanceof RequestException refusal
                        && refusal.getKind() == RequestException.Kind.INVALID)
                || (cause instanceof QueryException error && error.getKind() == QueryException.Kind.INVALID);
        if (!isInvalid) {
            return CompletableFuture.failedFuture(failure);
        }
        Map<Long, PartitionWrite> claimsByHash = new LinkedHashMap<>();
        for (PartitionWrite write : writes) {
            PartitionWrite claim = createClaim(write.tableId(), write.partitionKey(), null);
            claimsByHash.put(claim.resendHash(), claim);
        }
        return WriteDispatcher.sendWrites(execution.database(), List.copyOf(claimsByHash.values()))
                .thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }

    /**
     * Returns null unless a partition key comes from a function such as {@code uuid()}. The claim goes to the key that the
     * statement has when the request alone determines the time and the random numbers.
     */
    private @Nullable PartitionWrite findClaimOfGeneratedKey(List<PartitionWrite> hashedWrites) {
        if (statements.size() == 1 && statements.getFirst().hasBoundPartitionKey()) {
            return null;
        }
        Set<Long> hashes = hashedWrites.stream().map(PartitionWrite::resendHash).collect(Collectors.toSet());
        ValueGenerator generator = new ValueGenerator(
                () -> OptionalLong.of(execution.options().timestampMicros()), new SplittableRandom(getRequestHash()));
        for (int index = 0; index < statements.size(); index++) {
            CompiledWrite statement = statements.get(index);
            Scope scope = new Scope(
                    scopes.apply(index).variables(),
                    List.of(),
                    generator,
                    execution.scope().budget());
            for (List<byte[]> key : statement.evaluatePartitionKeys(scope)) {
                if (!hashes.contains(computeHash(statement.table().id(), key))) {
                    return createClaim(
                            statement.table().id(),
                            key,
                            execution.client().origin().attempt());
                }
            }
        }
        return null;
    }

    private PartitionWrite createClaim(int tableId, List<byte[]> partitionKey, @Nullable Attempt attempt) {
        return new PartitionWrite(
                        tableId,
                        execution.schemaVersion(),
                        partitionKey,
                        List.of(),
                        WriteTimestamp.NONE.withAttempt(attempt),
                        true)
                .withResendHash(computeHash(tableId, partitionKey));
    }

    private long computeHash(int tableId, List<byte[]> partitionKey) {
        HashStream64 content =
                Hashing.komihash5_0().hashStream().putLong(getRequestHash()).putString(getTableName(tableId));
        partitionKey.forEach(content::putByteArray);
        return ResendHash.createHash(
                execution.client().writerId(), execution.options().timestampMicros(), content.getAsLong());
    }

    /** Unlike its id, the name of a table outlasts a {@code TRUNCATE} between two attempts. */
    private String getTableName(int tableId) {
        if (statements.size() == 1) {
            return statements.getFirst().table().getQualifiedName();
        }
        if (tableNamesById == null) {
            tableNamesById = statements.stream()
                    .map(CompiledWrite::table)
                    .collect(Collectors.toMap(Table::id, Table::getQualifiedName, (name, _) -> name));
        }
        return Objects.requireNonNull(tableNamesById.get(tableId));
    }

    private Set<Integer> listTableIds() {
        return statements.stream().map(statement -> statement.table().id()).collect(Collectors.toSet());
    }

    private long getRequestHash() {
        return execution.client().origin().requestHash();
    }
}
