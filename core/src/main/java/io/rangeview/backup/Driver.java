package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.coordinator.Database;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** What one attempt at one phase of a backup or restore job works with. */
record Driver(TaskEnvironment environment, TaskChannel channel, Job job, PhaseProgress progress, Steps steps) {
    BackupOptions getOptions() {
        return Objects.requireNonNull(job.specification().backup());
    }

    BackupStorage getStorage() {
        return environment.storage();
    }

    Database getDatabase() {
        return environment.database();
    }

    ClusterMetadata getMetadata() {
        return getDatabase().getMetadata();
    }

    List<Long> listReachableMembers() {
        return getMetadata().members().stream()
                .map(Member::getId)
                .filter(channel::isReachable)
                .toList();
    }

    CompletableFuture<TaskResult> runTask(long nodeId, Task task) {
        return channel.runTask(nodeId, task, steps)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(attributeFailure(nodeId, failure)));
    }

    /** Classifies {@code failure}, and names {@code nodeId} as its origin unless it has one. */
    BackupException attributeFailure(long nodeId, Throwable failure) {
        Member member = getMetadata().findMember(nodeId);
        return BackupException.fromFailure(failure)
                .withNodeName(
                        member == null ? Long.toString(nodeId) : member.info().address());
    }
}
