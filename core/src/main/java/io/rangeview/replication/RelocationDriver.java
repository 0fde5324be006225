package io.rangeview.replication;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.log.RaftLog;

/** Runs {@link RaftLog#relocateChunk} for a node, on a background worker of shard 0. Each chunk waits for the sync of the previous one. */
final class RelocationDriver {
    private final HostContext host;
    private final RaftLog raftLog;
    private boolean isRunning;

    RelocationDriver(HostContext host, RaftLog raftLog) {
        this.host = host;
        this.raftLog = raftLog;
    }

    void startIfDue() {
        ShardRuntime runtime = host.runtime();
        if (isRunning
                || runtime.shardIndex() != 0
                || host.featureVersion().getAsInt() < FeatureVersions.DATA_PATH
                || !raftLog.prepareRelocation()) {
            return;
        }
        isRunning = true;
        runtime.backgroundWorkers()
                .run(
                        raftLog::relocateChunk,
                        () -> raftLog.requestSync(runtime.loop(), () -> {
                            isRunning = false;
                            startIfDue();
                        }));
    }
}
