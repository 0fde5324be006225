package io.rangeview.query.read;

import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import org.jspecify.annotations.Nullable;

/** Receives the results of a scan in order. Calls never overlap. */
interface RowSink {
    /**
     * What a scan does after a result.
     *
     * @param resumeKey the start of the unread keys, or their end in a reversed scan; null to resume after the result
     */
    record Progress(boolean shouldContinue, byte @Nullable [] resumeKey) {
        static final Progress CONTINUE = new Progress(true, null);
        static final Progress STOP = new Progress(false, null);
    }

    /** Returns the most rows that the next read should return. */
    int getReadLimit();

    /** Returns after which results the sink may need more rows of the same key range. */
    default SnapshotRetention getRetention() {
        return SnapshotRetention.IF_KEYS_REMAIN;
    }

    /** Returns false if {@code result}, which was read ahead with an earlier limit, must be read again. */
    default boolean canAccept(ReadResult result) {
        return true;
    }

    Progress addResult(ReadResult result);
}
