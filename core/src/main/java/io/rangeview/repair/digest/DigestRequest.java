package io.rangeview.repair.digest;

import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;

/**
 * Asks for one digest for each of {@code queries} and each of {@code viewRanges}.
 *
 * @param viewRanges distinct
 * @param isDryRun whether a scrub that the request causes leaves a drifted replica as it is
 */
public record DigestRequest(int viewId, List<Integer> viewRanges, List<DigestQuery> queries, boolean isDryRun)
        implements ProtobufMessage {
    /** The most digests in one message: 512 KiB. */
    static final int MAX_DIGEST_COUNT = 1 << 16;

    DigestRequest withQueries(List<DigestQuery> newQueries) {
        return new DigestRequest(viewId, viewRanges, newQueries, isDryRun);
    }
}
