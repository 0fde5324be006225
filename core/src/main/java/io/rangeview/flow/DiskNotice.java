package io.rangeview.flow;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.storage.space.DiskLevel;

/**
 * A shard's message on the DISK channel.
 *
 * @param isBypassed whether the sender has stopped storing the writes that the other replicas can store without it
 */
record DiskNotice(DiskLevel level, boolean isBypassed) implements ProtobufMessage {
    static final DiskNotice NORMAL = new DiskNotice(DiskLevel.NORMAL, false);
}
