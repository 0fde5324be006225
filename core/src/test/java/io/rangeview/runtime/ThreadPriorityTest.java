package io.rangeview.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(
        value = OS.LINUX,
        architectures = {"amd64", "aarch64"})
class ThreadPriorityTest {
    private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");
    private static final int NICE_FIELD = 19;
    private static final int POLICY_FIELD = 41;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_FIFO = 1;
    private static final int SCHED_BATCH = 3;

    @Test
    void raisesABackgroundThreadOnlyDuringAForegroundAction() throws Exception {
        assumeTrue(ThreadGroupPriority.canRaisePriority() && readNiceValue() == 0);
        FutureTask<Integer> raisedValue = new FutureTask<>(ThreadPriorityTest::readNiceValue);
        FutureTask<Integer> restoredValue = new FutureTask<>(() -> {
            ThreadPriority.BACKGROUND.applyToCurrentThread();
            ThreadPriority.runInForeground(raisedValue);
            return readNiceValue();
        });

        Thread.ofPlatform().start(restoredValue);

        assertThat(restoredValue.get()).isEqualTo(ThreadPriority.BACKGROUND.getNiceIncrement());
        assertThat(raisedValue.get()).isEqualTo(ThreadPriority.FOREGROUND.getNiceIncrement());
    }

    @Test
    void setsAShortTimeSlice() throws Exception {
        int[] kernelVersion = Arrays.stream(System.getProperty("os.version").split("\\D+"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(kernelVersion, new int[] {6, 12}) >= 0 && Files.exists(SCHEDULER_STATE));
        FutureTask<String> state = new FutureTask<>(() -> {
            ThreadPriority.FOREGROUND.applyToCurrentThread();
            return Files.readString(SCHEDULER_STATE);
        });

        Thread.ofPlatform().start(state);

        assertThat(state.get()).containsPattern("se\\.slice +: +200000\n");
    }

    @Test
    void givesWorkersTheBatchPolicyAndTakesItFromTheirChildren() throws Exception {
        FutureTask<Integer> childPolicy = new FutureTask<>(() -> {
            ThreadPriority.FOREGROUND.applyToCurrentThread();
            return readStatField(POLICY_FIELD);
        });
        FutureTask<Integer> workerPolicy = new FutureTask<>(() -> {
            ThreadPriority.WORKER.applyToCurrentThread();
            Thread.ofPlatform().start(childPolicy);
            return readStatField(POLICY_FIELD);
        });

        Thread.ofPlatform().start(workerPolicy);

        assertThat(workerPolicy.get()).isEqualTo(SCHED_BATCH);
        assertThat(childPolicy.get()).isEqualTo(SCHED_OTHER);
    }

    @Test
    void doesNotAddTheNiceValueOfTheStartingThread() throws Exception {
        assumeTrue(readNiceValue() + ThreadPriority.FOREGROUND.getNiceIncrement() < 19);
        FutureTask<Integer> childValue = new FutureTask<>(() -> {
            ThreadPriority.FOREGROUND.applyToCurrentThread();
            return readNiceValue();
        });

        Thread.ofPlatform().start(() -> {
            ThreadPriority.WORKER.applyToCurrentThread();
            Thread.ofPlatform().start(childValue);
        });

        assertThat(childValue.get()).isEqualTo(readNiceValue() + ThreadPriority.FOREGROUND.getNiceIncrement());
    }

    @Test
    void givesALoopTheRealTimePolicyForAWhileAndNeverItsChildren() throws Exception {
        var scheduling = new RealTimeScheduling();
        FutureTask<List<Integer>> policies = new FutureTask<>(() -> {
            scheduling.setLoopRealTime(true);
            int loopPolicy = readStatField(POLICY_FIELD);
            FutureTask<Integer> childPolicy = new FutureTask<>(() -> readStatField(POLICY_FIELD));
            Thread.ofPlatform().start(childPolicy);
            scheduling.setLoopRealTime(false);
            return List.of(loopPolicy, childPolicy.get(), readStatField(POLICY_FIELD));
        });

        Thread.ofPlatform().start(policies);

        assertThat(policies.get())
                .containsExactly(scheduling.isPermitted() ? SCHED_FIFO : SCHED_OTHER, SCHED_OTHER, SCHED_OTHER);
    }

    private static int readNiceValue() throws IOException {
        return readStatField(NICE_FIELD);
    }

    /** Reads a field of the thread's {@code stat} file, whose field 2 is its name in parentheses. */
    private static int readStatField(int fieldNumber) throws IOException {
        String fields = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(fields.substring(fields.lastIndexOf(')')).split(" ", -1)[fieldNumber - 2]);
    }
}
