package io.rangeview.flow;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.storage.log.RaftLog;

/** An empty task that passes through the queues of a client's write on this node: the workers, the loop and the log's sync. */
public record QueueProbe(ShardRuntime runtime, RaftLog raftLog) {
    /** Runs {@code callback} on the shard's loop, after those queues. It joins a sync that others need, and never causes one. */
    void runProbe(Runnable callback) {
        runtime.foregroundWorkers().withUrgency(Urgency.HIGH).run(() -> {}, () -> {
            if (raftLog.getUnsyncedBytes() > 0) {
                raftLog.requestSync(runtime.loop(), callback);
            } else {
                callback.run();
            }
        });
    }
}
