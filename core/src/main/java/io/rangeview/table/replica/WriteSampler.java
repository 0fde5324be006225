package io.rangeview.table.replica;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Stage;

/** Times the stages of some of a leader's writes, one at a time. */
final class WriteSampler {
    private static final int ENTRIES_PER_SAMPLE = 16;
    private static final long NO_INDEX = Long.MAX_VALUE;

    private final ShardRuntime runtime;
    private long sampledIndex = NO_INDEX;
    private boolean isCommitted;
    private long stageStartNanos;

    WriteSampler(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    void recordProposal(long index) {
        if (sampledIndex == NO_INDEX && index % ENTRIES_PER_SAMPLE == 0) {
            sampledIndex = index;
            isCommitted = false;
            stageStartNanos = runtime.getNowNanos();
        }
    }

    void recordCommit(long commitIndex) {
        if (commitIndex >= sampledIndex && !isCommitted) {
            isCommitted = true;
            finishStage(Stage.WRITE_COMMIT);
        }
    }

    void recordApply(long appliedIndex) {
        if (appliedIndex >= sampledIndex) {
            recordCommit(appliedIndex);
            finishStage(Stage.WRITE_APPLY);
            discardSample();
        }
    }

    void discardSample() {
        sampledIndex = NO_INDEX;
    }

    private void finishStage(Stage stage) {
        long nowNanos = runtime.getNowNanos();
        runtime.loop().recordStage(stage, nowNanos - stageStartNanos);
        stageStartNanos = nowNanos;
    }
}
