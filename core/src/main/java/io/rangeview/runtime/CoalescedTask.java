package io.rangeview.runtime;

import java.util.concurrent.Executor;

/** Runs an action once in a later task of an event loop, however often it was requested. Not thread-safe. */
public final class CoalescedTask {
    private final Executor executor;
    private final Runnable action;
    private boolean isQueued;

    public CoalescedTask(Executor executor, Runnable action) {
        this.executor = executor;
        this.action = action;
    }

    public void requestRun() {
        if (!isQueued) {
            isQueued = true;
            executor.execute(this::runAction);
        }
    }

    private void runAction() {
        isQueued = false;
        action.run();
    }
}
