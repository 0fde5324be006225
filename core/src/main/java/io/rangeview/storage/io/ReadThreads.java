package io.rangeview.storage.io;

import io.rangeview.runtime.ThreadPriority;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for reads that block on the disk, and that requests wait for. */
public final class ReadThreads {
    /** Each has one read at the disk. */
    private static final int THREAD_COUNT = 16;

    private ReadThreads() {}

    /** Returns an executor whose threads exist only while it is used. The callers limit its queue: each waits for its reads. */
    public static ExecutorService createExecutor(String threadNamePrefix) {
        ThreadFactory threads =
                Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory();
        var executor = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                task -> threads.newThread(() -> {
                    ThreadPriority.FOREGROUND.applyToCurrentThread();
                    task.run();
                }));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
