package io.rangeview.repair.digest;

import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;

/**
 * Answers a {@link DigestRequest}.
 *
 * @param digests one array for each query, which is empty if the source cannot state its digests now
 */
record DigestResponse(List<long[]> digests, boolean isScrubPending) implements ProtobufMessage {
    static final DigestResponse EMPTY = new DigestResponse(List.of(), false);
}
