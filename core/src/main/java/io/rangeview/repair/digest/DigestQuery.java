package io.rangeview.repair.digest;

import io.rangeview.codec.protobuf.ProtobufMessage;

/**
 * Asks for the digests of segments from one base range, as of {@code index}.
 *
 * @param sinceIndex if not 0, asks only for their change after this index, which needs no scrub
 */
public record DigestQuery(int baseRange, int epoch, long sinceIndex, long index) implements ProtobufMessage {}
