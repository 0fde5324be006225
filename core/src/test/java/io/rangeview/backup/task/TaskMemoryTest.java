package io.rangeview.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class TaskMemoryTest {
    @Test
    void startsTasksInOrderWithinTheLimitAndAnOversizedOneAlone() {
        TaskMemory memory = new TaskMemory(100);
        List<CompletableFuture<Boolean>> startedTasks = new ArrayList<>();
        for (int byteCount : List.of(50, 40, 500, 10)) {
            var _ = memory.runTask(byteCount, () -> {
                startedTasks.add(new CompletableFuture<>());
                return startedTasks.getLast();
            });
        }

        startedTasks.get(0).complete(true);
        assertThat(startedTasks).hasSize(2);
        startedTasks.get(1).completeExceptionally(new IllegalStateException());
        assertThat(startedTasks).hasSize(3);
        startedTasks.get(2).complete(true);
        assertThat(startedTasks).hasSize(4);
    }
}
