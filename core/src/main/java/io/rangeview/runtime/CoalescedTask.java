package io.rangeview.runtime;

/** Runs an action once after the event loop's pending input, however often it was requested. Not thread-safe. */
public final class CoalescedTask {
    private final EventLoop loop;
    private final Runnable action;
    private boolean isQueued;

    public CoalescedTask(EventLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    public void requestRun() {
        if (!isQueued) {
            isQueued = true;
            loop.execute(this::runAction);
        }
    }

    private void runAction() {
        isQueued = false;
        action.run();
    }
}
