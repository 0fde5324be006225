package io.rangeview.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs one task for each unfinished range of a phase, a few at a time on each node. */
public final class RangeTasks {
    private static final int DEFAULT_MAX_TASKS_PER_NODE = 4;
    private static final int MAX_SCANS_PER_SHARD = 2;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Driver driver;
    private final IntFunction<List<Long>> candidateFinder;
    private final IntFunction<Task> taskFactory;
    private final boolean isRepeatable;
    private final BitSet waitingRanges;
    private final int taskCount;
    private final Map<Long, Integer> taskCountsByNodeId = new HashMap<>();
    private final Map<Integer, Set<Long>> failedNodeIdsByRange = new HashMap<>();
    private final Map<Integer, Set<Long>> gapNodeIdsByRange = new HashMap<>();
    private final Map<Integer, TaskResult> resultsByRange = new TreeMap<>();
    private final CompletableFuture<Map<Integer, TaskResult>> future = new CompletableFuture<>();
    private int maxTasksPerNode = DEFAULT_MAX_TASKS_PER_NODE;

    /**
     * @param candidateFinder returns the nodes that can run the task of a range
     * @param isRepeatable whether a task whose node is unavailable is repeated. Otherwise that fails all
     */
    public RangeTasks(
            Driver driver,
            int rangeCount,
            IntFunction<List<Long>> candidateFinder,
            IntFunction<Task> taskFactory,
            boolean isRepeatable) {
        this.driver = driver;
        this.candidateFinder = candidateFinder;
        this.taskFactory = taskFactory;
        this.isRepeatable = isRepeatable;
        this.waitingRanges = driver.progress().findUnfinishedRanges(rangeCount);
        this.taskCount = waitingRanges.cardinality();
    }

    /** Lets a large node run more tasks, and returns this. A scan of small rows is limited by its one thread, and needs little memory. */
    RangeTasks scaleWithShards(int shardCount) {
        maxTasksPerNode = Math.max(DEFAULT_MAX_TASKS_PER_NODE, MAX_SCANS_PER_SHARD * shardCount);
        return this;
    }

    /** Returns the results by range. */
    public CompletableFuture<Map<Integer, TaskResult>> runTasks() {
        pollTasks();
        return future;
    }

    /** Returns the results so far, also after a failure. */
    public Map<Integer, TaskResult> getResults() {
        return resultsByRange;
    }

    private void pollTasks() {
        startTasks();
        if (!future.isDone()) {
            var _ = driver.steps().awaitDelay(RETRY_DELAY_NANOS).whenComplete((_, failure) -> {
                if (failure == null) {
                    pollTasks();
                } else {
                    future.completeExceptionally(failure);
                }
            });
        }
    }

    private void startTasks() {
        if (resultsByRange.size() == taskCount) {
            future.complete(resultsByRange);
        }
        long capacity = (long) maxTasksPerNode * driver.listReachableMembers().size();
        for (int range = waitingRanges.nextSetBit(0);
                range >= 0 && !future.isDone() && countStartedTasks() < capacity;
                range = waitingRanges.nextSetBit(range + 1)) {
            Long nodeId = chooseNode(range);
            if (nodeId != null) {
                startTask(range, nodeId);
            }
        }
    }

    private int countStartedTasks() {
        return taskCount - resultsByRange.size() - waitingRanges.cardinality();
    }

    /** Returns the least busy candidate, and none on which the task has failed until it has failed on all. */
    private @Nullable Long chooseNode(int range) {
        List<Long> candidates = candidateFinder.apply(range);
        Set<Long> failedNodeIds = failedNodeIdsByRange.computeIfAbsent(range, _ -> new HashSet<>());
        if (failedNodeIds.containsAll(candidates)) {
            failedNodeIds.clear();
        }
        return candidates.stream()
                .filter(nodeId -> !failedNodeIds.contains(nodeId))
                .filter(nodeId -> countTasks(nodeId) < maxTasksPerNode)
                .min(Comparator.comparingInt(this::countTasks))
                .orElse(null);
    }

    private int countTasks(long nodeId) {
        return taskCountsByNodeId.getOrDefault(nodeId, 0);
    }

    private void startTask(int range, long nodeId) {
        waitingRanges.clear(range);
        taskCountsByNodeId.merge(nodeId, 1, Integer::sum);
        var _ = driver.runTask(nodeId, taskFactory.apply(range)).whenComplete((result, failure) -> {
            if (failure != null) {
                handleFailure(range, nodeId, BackupException.fromFailure(failure));
                return;
            }
            taskCountsByNodeId.merge(nodeId, -1, Integer::sum);
            resultsByRange.put(range, result);
            driver.progress().addResult(range, result);
            startTasks();
        });
    }

    private void handleFailure(int range, long nodeId, BackupException failure) {
        boolean mayAnotherNodeSucceed = failure.getKind() == BackupException.Kind.UNAVAILABLE;
        if (failure.getKind() == BackupException.Kind.GAP) {
            Set<Long> nodeIds = gapNodeIdsByRange.computeIfAbsent(range, _ -> new HashSet<>());
            nodeIds.add(nodeId);
            mayAnotherNodeSucceed = !nodeIds.containsAll(candidateFinder.apply(range));
        }
        if (!isRepeatable || !mayAnotherNodeSucceed) {
            future.completeExceptionally(failure);
            return;
        }
        requireNonNull(failedNodeIdsByRange.get(range)).add(nodeId);
        var _ = driver.steps().awaitDelay(RETRY_DELAY_NANOS).thenRun(() -> {
            taskCountsByNodeId.merge(nodeId, -1, Integer::sum);
            waitingRanges.set(range);
            startTasks();
        });
    }
}
