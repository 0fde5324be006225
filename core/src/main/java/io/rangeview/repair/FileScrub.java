package io.rangeview.repair;

import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.FileCheck;
import org.jspecify.annotations.Nullable;

/** Runs the {@link FileCheck} of one store beside its scrubs. Damage stops the node, which then replaces it. */
public final class FileScrub {
    /** It reads sequentially and decodes nothing, so a byte costs a fraction of a scrub's. */
    private static final int COST_DIVISOR = 4;

    private final WorkerPool workers;
    private final ScrubPacer pacer;
    private @Nullable FileCheck check;
    private boolean isEnabled;
    private boolean isRunning;

    /** Without a {@code check}, it has finished. */
    public FileScrub(WorkerPool workers, ScrubPacer pacer, @Nullable FileCheck check) {
        this.workers = workers;
        this.pacer = pacer;
        this.check = check;
    }

    boolean isFinished() {
        return check == null;
    }

    void setEnabled(boolean newIsEnabled) {
        isEnabled = newIsEnabled;
        FileCheck currentCheck = check;
        if (isEnabled && !isRunning && currentCheck != null) {
            isRunning = true;
            workers.submit(currentCheck::runNextStep, this::finishStep);
        }
    }

    private void finishStep(long byteCount) {
        if (byteCount == FileCheck.END) {
            check = null;
            return;
        }
        pacer.paceChunk(byteCount / COST_DIVISOR, () -> {
            isRunning = false;
            setEnabled(isEnabled);
        });
    }
}
