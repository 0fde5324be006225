package io.rangeview.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class IdleSchedulingTest {
    private static final String THREAD_NAME = "idle-test";
    private static final int POLICY_FIELD_INDEX = 40;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;

    @Test
    void restrictsAThreadOnlyIfItCanBeReleasedAgain() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(THREAD_NAME).factory())) {
            executor.submit(() -> {}).get();
            int threadId = KernelThreads.listThreadIds(THREAD_NAME).getFirst();
            IdleScheduling scheduling = new IdleScheduling(THREAD_NAME);
            boolean isReversible = scheduling.awaitReversibility();

            scheduling.setEnabled(true);
            assertThat(readPolicy(threadId)).isEqualTo(isReversible ? SCHED_IDLE : SCHED_OTHER);

            scheduling.setEnabled(false);
            assertThat(readPolicy(threadId)).isEqualTo(SCHED_OTHER);
        }
    }

    private static int readPolicy(int threadId) throws IOException {
        String statistics = Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"));
        return Integer.parseInt(statistics.split(" ", -1)[POLICY_FIELD_INDEX]);
    }
}
