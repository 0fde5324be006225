package io.rangeview.cluster.metadata;

import io.rangeview.cluster.CommandResult;
import java.util.Map;

/**
 * The last {@link CommandBatch} of one member that was applied.
 *
 * @param results by index in the batch, without those that equal {@link CommandResult#ACCEPTED}
 */
record Session(long sequence, long batchId, Map<Integer, CommandResult> results) {
    static final Session NONE = new Session(0, 0, Map.of());

    CommandResult getResult(int commandIndex) {
        return results.getOrDefault(commandIndex, CommandResult.ACCEPTED);
    }
}
