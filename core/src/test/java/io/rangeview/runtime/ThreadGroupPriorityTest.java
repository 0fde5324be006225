package io.rangeview.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class ThreadGroupPriorityTest {
    private static final String THREAD_NAME = "priority-test";
    private static final int NICE_FIELD_INDEX = 18;
    private static final int MAX_NICE_VALUE = 19;

    @Test
    void lowersThePriorityAndRaisesItIfTheKernelAllowsThat() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(THREAD_NAME).factory())) {
            executor.submit(() -> {}).get();
            int threadId = KernelThreads.listThreadIds(THREAD_NAME).getFirst();
            var group = new ThreadGroupPriority(List.of(THREAD_NAME), ThreadPriority.HIGHEST);

            group.setPriority(ThreadPriority.BACKGROUND);
            assertThat(readNiceValue(threadId)).isEqualTo(computeNiceValue(ThreadPriority.BACKGROUND));

            group.setPriority(ThreadPriority.FOREGROUND);
            int niceValue = readNiceValue(threadId);
            boolean isRaisingAllowed = ThreadGroupPriority.canRaisePriority();
            assertThat(niceValue)
                    .isEqualTo(
                            computeNiceValue(isRaisingAllowed ? ThreadPriority.FOREGROUND : ThreadPriority.BACKGROUND));
        }
    }

    private static int computeNiceValue(ThreadPriority priority) throws IOException {
        return Math.min(MAX_NICE_VALUE, readNiceValue(ProcessHandle.current().pid()) + priority.getNiceIncrement());
    }

    private static int readNiceValue(long threadId) throws IOException {
        String statistics = Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"));
        return Integer.parseInt(statistics.split(" ", -1)[NICE_FIELD_INDEX]);
    }
}
