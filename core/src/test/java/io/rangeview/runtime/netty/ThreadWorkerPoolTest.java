package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.runtime.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadWorkerPoolTest {
    /** The test thread runs the tasks, and timers never fire. */
    private static final class ManualLoop implements EventLoop {
        private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {}

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {}
    }

    @Test
    void runsABurstOfShortTasksOnOneThread() throws Exception {
        ManualLoop loop = new ManualLoop();
        FailStop failStop = new FailStop(_ -> {});
        ThreadWorkerPool pool = new ThreadWorkerPool("test", 16, 2, ThreadPriority.FOREGROUND, loop, failStop);
        Set<Thread> usedThreads = new HashSet<>();
        for (int index = 0; index < 200; index++) {
            pool.submit(Thread::currentThread, usedThreads::add);
        }
        assertThat(loop.tasks).as("dispatches").hasSize(1);

        for (int index = 0; index < 1 + 200; index++) {
            loop.tasks.take().run();
        }

        assertThat(usedThreads).hasSize(1);
        failStop.stopTasks();
        assertThat(pool.awaitTermination(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void urgentTaskDoesNotOvertakeOverdueOne() throws Exception {
        ManualLoop loop = new ManualLoop();
        FailStop failStop = new FailStop(_ -> {});
        ThreadWorkerPool pool = new ThreadWorkerPool("test", 1, 1, ThreadPriority.FOREGROUND, loop, failStop);
        List<String> completions = new ArrayList<>();
        pool.withUrgency(Urgency.LOW).submit(() -> "overdue", completions::add);
        Thread.sleep(Duration.ofNanos(Urgency.LOW.getSlackNanos() + 1_000_000));
        pool.withUrgency(Urgency.HIGH).submit(() -> "urgent", completions::add);
        pool.withUrgency(Urgency.LOW).submit(() -> "recent", completions::add);

        for (int index = 0; index < 1 + 3; index++) {
            loop.tasks.take().run();
        }

        assertThat(completions).containsExactly("overdue", "urgent", "recent");
        assertThat(pool.pollOverdueTasks()).isTrue();
        assertThat(pool.pollOverdueTasks()).isFalse();
        failStop.stopTasks();
        assertThat(pool.awaitTermination(Duration.ofSeconds(30))).isTrue();
    }
}
