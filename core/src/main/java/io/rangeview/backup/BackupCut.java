package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to open a snapshot of every range such that each logged batch is in all of them or in none. Each round
 * starts when the one before it has ended on all nodes:
 *
 * <ol>
 *   <li>Coordinators hold new logged batches back. No other write waits.
 *   <li>One replica of each range notes an index at which its batch log is empty.
 *   <li>Those replicas open snapshots that hold every acknowledged write.
 *   <li>They confirm that their ranges have logged no batch since the noted indexes.
 *   <li>The batches continue.
 * </ol>
 *
 * A batch that was logged before its range's noted index had all its parts applied before round 3. Any other was logged
 * after round 3, so none of its parts was applied by then. Neither depends on round 1, on a timeout or on a clock.
 */
final class BackupCut {
    /** A gate answers within 300 ms and opens after 1 s, so a member that does not answer must not delay the other rounds. */
    private static final long RELAY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

    private static final long DRAIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Driver driver;
    private final CutHistory history;
    private final int timeoutFactor;
    private final long id;
    private final List<Long> nodeIds;
    private final Map<Long, List<Integer>> rangesByNodeId = new TreeMap<>();
    private final List<Long> nodeIdsByRange = new ArrayList<>();
    private long timeMicros;

    BackupCut(Driver driver, CutHistory history) {
        this.driver = driver;
        this.history = history;
        this.timeoutFactor = history.getTimeoutFactor();
        this.id = driver.environment().runtime().random().nextLong(1, Long.MAX_VALUE);
        this.nodeIds = driver.listReachableMembers();
    }

    /** Returns the cluster time by which all snapshots were open. */
    long getTimeMicros() {
        return timeMicros;
    }

    long getId() {
        return id;
    }

    /** Returns the node that has the snapshot of {@code range}. */
    long getNodeId(int range) {
        return nodeIdsByRange.get(range);
    }

    /**
     * Returns metadata that is at least as new as every snapshot. Its schema fits them all, because ids of tables and columns are never
     * reused: a snapshot that lacks one precedes all writes to it.
     */
    CompletableFuture<ClusterMetadata> openSnapshots() {
        return driver.refreshMetadata()
                .thenCompose(oldMetadata -> driver.steps()
                        .awaitResult(driver.getDatabase().awaitSchemaInAllRanges())
                        .thenCompose(_ -> runRounds())
                        .thenCompose(_ -> driver.refreshMetadata())
                        .thenApply(metadata -> {
                            checkSnapshotsFitSchema(oldMetadata, metadata);
                            timeMicros = driver.getClusterTimeMicros();
                            return metadata;
                        }));
    }

    private CompletableFuture<Void> runRounds() {
        return runOnAllMembers(new Task.HoldBatches(id, timeoutFactor))
                .thenCompose(_ -> drainRanges(timeoutFactor))
                .thenAccept(this::assignRanges)
                .thenCompose(_ ->
                        runRound(nodeId -> new Task.OpenSnapshots(id, rangesByNodeId.getOrDefault(nodeId, List.of()))))
                .thenCompose(_ -> checkBatchLogs())
                .thenRun(history::recordSuccess)
                .whenComplete((_, _) -> {
                    var _ = runOnAllMembers(new Task.ReleaseBatches(id));
                });
    }

    /** Ends the attempt after a schema change that states something about the stored rows, which an earlier snapshot may contradict. */
    private static void checkSnapshotsFitSchema(ClusterMetadata oldMetadata, ClusterMetadata metadata) {
        boolean hasUpgradedTable = metadata.schema().tables().stream().anyMatch(table -> {
            Table oldTable = oldMetadata.schema().findStoredTable(table.id());
            return oldTable != null && oldTable.formatVersion() != table.formatVersion();
        });
        boolean hasRestoredTable = metadata.jobs().stream()
                .anyMatch(job -> hasPublishedTables(job) && !hasPublishedTables(oldMetadata.findJob(job.id())));
        if (hasUpgradedTable
                || hasRestoredTable
                || metadata.schema().isArchived() != oldMetadata.schema().isArchived()) {
            throw BackupException.createUnavailable(
                    "a restore, an upgrade or a continuous backup changed the schema while the snapshots were opened");
        }
    }

    private static boolean hasPublishedTables(@Nullable Job job) {
        return job != null && job.getKind() == JobKind.RESTORE && job.phase() > RestorePhases.PUBLISH_PHASE;
    }

    /** Returns answers that have a drained replica of every range. A batch leaves its log one commit after its client's answer. */
    private CompletableFuture<List<TaskResult>> drainRanges(int remainingRoundCount) {
        return runOptionalRound(this::createDrainTask).thenCompose(results -> {
            BitSet undrainedRanges = new BitSet();
            undrainedRanges.set(0, driver.getMetadata().ranges().size());
            Map<Integer, Long> batchIndexes = new TreeMap<>();
            for (TaskResult result : results) {
                result.ranges().forEach(undrainedRanges::clear);
                batchIndexes.putAll(result.valuesByRange());
            }
            if (undrainedRanges.isEmpty()) {
                return CompletableFuture.completedFuture(results);
            }
            for (int range : undrainedRanges.stream().toArray()) {
                if (!batchIndexes.containsKey(range)) {
                    history.clearFailures();
                    throw BackupException.createUnavailable(
                            "range " + range + " has no majority, or no current replica");
                }
            }
            if (remainingRoundCount == 1) {
                throw history.recordFailure(
                        "range " + undrainedRanges.nextSetBit(0) + " has an unfinished logged batch", batchIndexes);
            }
            return driver.steps()
                    .awaitDelay(DRAIN_RETRY_DELAY_NANOS)
                    .thenCompose(_ -> drainRanges(remainingRoundCount - 1));
        });
    }

    private CompletableFuture<List<TaskResult>> checkBatchLogs() {
        return runRound(_ -> new Task.CheckBatchLogs(id)).exceptionally(failure -> {
            BackupException cause = BackupException.fromFailure(failure);
            throw cause.getKind() == BackupException.Kind.UNAVAILABLE
                    ? history.recordFailure(String.valueOf(cause.getMessage()), Map.of())
                    : cause;
        });
    }

    private Task createDrainTask(long nodeId) {
        return new Task.FindDrainedRanges(
                id, driver.getMetadata().findHeldRanges(nodeId).stream().boxed().toList());
    }

    /** @param drained the answer of each of {@link #nodeIds} */
    private void assignRanges(List<TaskResult> drained) {
        int rangeCount = driver.getMetadata().ranges().size();
        List<List<Long>> candidatesByRange = IntStream.range(0, rangeCount)
                .<List<Long>>mapToObj(_ -> new ArrayList<>())
                .toList();
        for (int index = 0; index < nodeIds.size(); index++) {
            for (int range : drained.get(index).ranges()) {
                candidatesByRange.get(range).add(nodeIds.get(index));
            }
        }
        for (int range = 0; range < rangeCount; range++) {
            long nodeId = candidatesByRange.get(range).stream()
                    .min(Comparator.comparingInt(candidate ->
                            rangesByNodeId.getOrDefault(candidate, List.of()).size()))
                    .orElseThrow();
            rangesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(range);
            nodeIdsByRange.add(nodeId);
        }
    }

    /** A member that the driver cannot reach may still coordinate batches, so the other nodes relay {@code task} to it. */
    private CompletableFuture<Void> runOnAllMembers(Task task) {
        List<CompletableFuture<TaskResult>> relayedCalls = driver.getMetadata().members().stream()
                .map(Member::getId)
                .filter(memberId -> !nodeIds.contains(memberId))
                .flatMap(memberId -> nodeIds.stream()
                        .map(relayId -> driver.channel().relayTask(relayId, memberId, task, driver.steps())))
                .map(call -> call.exceptionally(_ -> TaskResult.EMPTY))
                .toList();
        return CompletableFuture.allOf(
                runOptionalRound(_ -> task),
                CompletableFuture.anyOf(
                        Steps.collectResults(relayedCalls),
                        driver.steps().awaitDelay(timeoutFactor * RELAY_TIMEOUT_NANOS)));
    }

    /** Asks all reachable nodes, and goes on without those that fail. */
    private CompletableFuture<List<TaskResult>> runOptionalRound(LongFunction<Task> taskFactory) {
        return Steps.collectResults(nodeIds.stream()
                .map(nodeId -> driver.runTask(nodeId, taskFactory.apply(nodeId)).exceptionally(_ -> TaskResult.EMPTY))
                .toList());
    }

    /** Asks the nodes that have ranges. */
    private CompletableFuture<List<TaskResult>> runRound(LongFunction<Task> taskFactory) {
        return Steps.collectResults(rangesByNodeId.keySet().stream()
                .map(nodeId -> driver.runTask(nodeId, taskFactory.apply(nodeId)))
                .toList());
    }
}
