package io.rangeview.server;

import io.rangeview.runtime.JitCompiler;
import io.rangeview.runtime.ThreadGroupPriority;
import io.rangeview.runtime.ThreadPriority;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The optimizing compiler of this process. */
final class HotSpotCompiler implements JitCompiler {
    private static final String THREAD_NAME_PREFIX = "C2 Compiler";

    private final CompilerMonitor monitor = CompilerMonitor.createForProcess();
    private final ThreadGroupPriority threads =
            new ThreadGroupPriority(List.of(THREAD_NAME_PREFIX), ThreadPriority.HIGHEST);
    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("compiler-priority").daemon().factory());

    @Override
    public boolean isBusy() {
        return monitor.isBusy();
    }

    @Override
    public void setPriority(ThreadPriority priority) {
        executor.execute(() -> {
            if (priority == ThreadPriority.HIGHEST || ThreadGroupPriority.canRaisePriority()) {
                threads.setPriority(priority);
            }
        });
    }
}
