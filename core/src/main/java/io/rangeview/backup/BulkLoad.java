package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.table.command.TableSeal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills staged tables from a backup {@linkplain io.rangeview.table.load past the logs}. For each range, every reachable replica loads the rows,
 * and a seal follows once a majority has them. Repeating it does no harm, and skips what the replicas have finished.
 *
 * <p>A range is finished only when a majority of its replicas has applied the seal, so that its rows survive the loss of a minority. A range without rows needs no seal.
 */
public final class BulkLoad {
    /** Each replica reads all of the source range that contains its own. */
    private static final int MAX_RANGES_PER_SOURCE_RANGE = 4;

    private static final int MIN_LOADS_PER_NODE = 4;
    private static final int LOADS_PER_SHARD = 2;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Driver driver;
    private final String location;
    private final List<Task.SourceRange> sources;
    private final Map<Integer, Integer> stagedTableIds;
    private final long schemaVersion;
    private final boolean omitsEditedRows;
    private final int rangeCount;
    private int nextRange;
    private boolean mayHaveOmittedRows;

    /**
     * @param sources by range of the backup, with only the tables of {@code stagedTableIds}
     * @param stagedTableIds by the id that each table has in the backup
     * @param omitsEditedRows as in {@link Task.LoadReplica}
     */
    public BulkLoad(
            Driver driver,
            String location,
            List<Task.SourceRange> sources,
            Map<Integer, Integer> stagedTableIds,
            long schemaVersion,
            boolean omitsEditedRows) {
        this.driver = driver;
        this.location = location;
        this.sources = sources;
        this.stagedTableIds = stagedTableIds;
        this.schemaVersion = schemaVersion;
        this.omitsEditedRows = omitsEditedRows;
        this.rangeCount = driver.getMetadata().getLayout().rangeCount();
    }

    /** Returns false if the rows of a backup with {@code sourceRangeCount} ranges must go through the logs. */
    public static boolean isApplicable(ClusterMetadata metadata, int sourceRangeCount) {
        return metadata.features().activeVersion() >= FeatureVersions.DATA_PATH
                && !metadata.schema().isArchived()
                && metadata.getLayout().rangeCount() <= MAX_RANGES_PER_SOURCE_RANGE * sourceRangeCount;
    }

    /** Yields whether a range may have omitted rows. It fails if a continuous backup starts before the last seal. */
    public CompletableFuture<Boolean> loadRanges() {
        driver.progress().restartCounts(rangeCount);
        if (stagedTableIds.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        int loadsPerNode = Math.max(
                MIN_LOADS_PER_NODE,
                LOADS_PER_SHARD * driver.environment().runtime().shardCount());
        int parallelism = Math.ceilDiv(
                loadsPerNode * driver.getMetadata().members().size(),
                driver.getMetadata().getReplicas(0).size());
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        var _ = Steps.collectResults(IntStream.range(0, Math.min(parallelism, rangeCount))
                        .mapToObj(_ -> driver.steps()
                                .repeatStep(this::loadNextRange)
                                .whenComplete((_, failure) -> failIfNotNull(end, failure)))
                        .toList())
                .whenComplete((_, failure) -> {
                    failIfNotNull(end, failure);
                    end.complete(mayHaveOmittedRows);
                });
        return end;
    }

    private static void failIfNotNull(CompletableFuture<?> future, @Nullable Throwable failure) {
        if (failure != null) {
            future.completeExceptionally(failure);
        }
    }

    /** Yields false if no range remains. */
    private CompletableFuture<Boolean> loadNextRange() {
        if (nextRange == rangeCount) {
            return CompletableFuture.completedFuture(false);
        }
        int range = nextRange++;
        int firstSource = (int) ((long) range * sources.size() / rangeCount);
        int sourceCount = Math.max(1, sources.size() / rangeCount);
        var task = new Task.LoadReplica(
                driver.job().id(),
                location,
                range,
                sources.subList(firstSource, firstSource + sourceCount),
                stagedTableIds,
                omitsEditedRows);
        return driver.steps().repeatStep(() -> runRound(task));
    }

    /** Yields whether the range needs another round. */
    private CompletableFuture<Boolean> runRound(Task.LoadReplica task) {

        return Steps.collectResults(driver.listReachableReplicas(task.range()).stream()
                        .map(nodeId -> runTask(nodeId, task))
                        .toList())
                .thenCompose(results -> handleStates(
                        task.range(),
                        results.stream()
                                .flatMap(result -> Stream.ofNullable(result.loadState()))
                                .toList()));
    }

    /** The result has no state if the replica is unavailable. */
    private CompletableFuture<TaskResult> runTask(long nodeId, Task task) {
        return driver.runTask(nodeId, task).exceptionally(failure -> {
            BackupException cause = BackupException.fromFailure(failure);
            if (cause.getKind() != BackupException.Kind.UNAVAILABLE) {
                throw cause;
            }
            return TaskResult.EMPTY;
        });
    }

    private CompletableFuture<Boolean> handleStates(int range, List<TaskResult.LoadState> states) {
        int majorityCount = driver.getMetadata().getReplicas(range).size() / 2 + 1;
        List<TableSeal> seals = states.stream()
                .flatMap(state -> Stream.ofNullable(state.seal()))
                .toList();
        long sealedCount =
                states.stream().filter(TaskResult.LoadState::isSealed).count();
        if (sealedCount >= majorityCount
                || (!seals.isEmpty() && seals.getFirst().rowCount() == 0)) {
            mayHaveOmittedRows |=
                    omitsEditedRows && (seals.isEmpty() || seals.getFirst().hasOmittedRows());
            driver.progress()
                    .addCounts(
                            seals.isEmpty() ? 0 : seals.getFirst().byteCount(),
                            seals.isEmpty() ? 0 : seals.getFirst().rowCount());
            return CompletableFuture.completedFuture(false);
        }
        if (sealedCount == 0
                && !states.isEmpty()
                && driver.getMetadata().schema().isArchived()) {
            throw BackupException.createInvalid(
                    "a continuous backup has started, and would lack the loaded rows; start the restore again");
        }
        if (states.stream().anyMatch(TaskResult.LoadState::isNew)) {
            // A replica that has finished long before the last may have lost its rows to a snapshot since.
            return CompletableFuture.completedFuture(true);
        }
        Optional<TableSeal> seal = seals.stream()
                .filter(candidate -> seals.stream()
                                .filter(other -> other.tables().equals(candidate.tables()))
                                .count()
                        >= majorityCount)
                .findFirst();
        return sealedCount == 0 && seal.isPresent()
                ? writeSeal(range, seal.get())
                : driver.steps().awaitDelay(RETRY_DELAY_NANOS);
    }

    /** The next round finds out whether it was applied. */
    private CompletableFuture<Boolean> writeSeal(int range, TableSeal seal) {
        long startNanos = driver.environment().runtime().getNowNanos();
        var write = new EncodedWrite(WriteKind.SEAL, schemaVersion, seal.toBytes());
        return driver.steps()
                .awaitResult(driver.environment().database().writeRestoredRows(range, write))
                .thenApply(_ -> {
                    driver.environment().budget().recordReplicatedWrite(startNanos);
                    return true;
                })
                .exceptionallyCompose(_ -> driver.steps().awaitDelay(RETRY_DELAY_NANOS));
    }
}
