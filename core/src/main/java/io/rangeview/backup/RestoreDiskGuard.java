package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Fails a restore whose rows do not fit on the disk of a replica. It waits for no node that is down. */
public final class RestoreDiskGuard {
    private static final long RESTART_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Driver driver;
    private final Set<Long> monitoredNodeIds = new HashSet<>();

    public RestoreDiskGuard(Driver driver) {
        this.driver = driver;
    }

    /** Fails if a node lacks the space for its share of the rows that {@code verifiedRanges} have measured. */
    public CompletableFuture<Boolean> checkSpace(Collection<TaskResult> verifiedRanges) {
        Map<Integer, Long> bytesByRange = new HashMap<>();
        for (TaskResult result : verifiedRanges) {
            result.valuesByRange().forEach((range, byteCount) -> bytesByRange.merge(range, byteCount, Long::sum));
        }
        return Steps.collectResults(listReplicaNodes().stream()
                        .map(nodeId -> runCheck(nodeId, new Task.CheckDiskSpace(sumHeldBytes(nodeId, bytesByRange))))
                        .toList())
                .thenApply(_ -> true);
    }

    /** Completes {@code load} exceptionally, and stops its tasks, once a node reaches its disk reserve. */
    CompletableFuture<Boolean> monitorLoad(CompletableFuture<Boolean> load) {
        var _ = driver.steps().repeatStep(() -> {
            listReplicaNodes().forEach(nodeId -> monitorNode(nodeId, load));
            return driver.steps().awaitDelay(RESTART_INTERVAL_NANOS).thenApply(_ -> !load.isDone());
        });
        return load;
    }

    private void monitorNode(long nodeId, CompletableFuture<Boolean> load) {
        if (!monitoredNodeIds.add(nodeId)) {
            return;
        }
        var _ = runCheck(nodeId, new Task.MonitorDiskSpace(driver.job().id())).whenComplete((_, failure) -> {
            monitoredNodeIds.remove(nodeId);
            if (failure != null && !load.isDone()) {
                // The metadata drops the staged tables up to a second later, in which the tasks could fill the disk.
                for (long loaderId : driver.listReachableMembers()) {
                    var _ = driver.runTask(
                            loaderId, new Task.CancelLoads(driver.job().id()));
                }
                load.completeExceptionally(failure);
            }
        });
    }

    /** Succeeds if {@code nodeId} is unavailable. Another node relays {@code task} if this one has no link to it. */
    private CompletableFuture<TaskResult> runCheck(long nodeId, Task task) {
        List<Long> reachableIds = driver.listReachableMembers();
        CompletableFuture<TaskResult> call;
        if (reachableIds.isEmpty() || reachableIds.contains(nodeId)) {
            call = driver.runTask(nodeId, task);
        } else {
            long relayId =
                    reachableIds.get(driver.environment().runtime().random().nextInt(reachableIds.size()));
            call = driver.channel().relayTask(relayId, nodeId, task, driver.steps());
        }
        return call.exceptionally(failure -> {
            BackupException cause = driver.attributeFailure(nodeId, failure);
            if (cause.getKind() != BackupException.Kind.UNAVAILABLE) {
                throw cause;
            }
            return TaskResult.EMPTY;
        });
    }

    private long sumHeldBytes(long nodeId, Map<Integer, Long> bytesByRange) {
        return driver.getMetadata().findHeldRanges(nodeId).stream()
                .mapToLong(range -> bytesByRange.getOrDefault(range, 0L))
                .sum();
    }

    private List<Long> listReplicaNodes() {
        return driver.getMetadata().members().stream()
                .map(Member::getId)
                .filter(nodeId -> !driver.getMetadata().findHeldRanges(nodeId).isEmpty())
                .toList();
    }
}
