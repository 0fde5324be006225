package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants;

/**
 * The start of every frame: {@code [version:1][flags:1][streamId:2][opcode:1][bodyLength:4]}. The top bit of the version
 * marks a response. Versions 1 and 2 have a one-byte stream id.
 */
record FrameHeader(int version, int flags, int streamId, int opcode, int bodyLength) {
    static final int BYTES = 9;
    static final int FLAGS_OFFSET = 1;
    static final int SUPPORTED_VERSION = ProtocolConstants.Version.V4;
    static final int RESPONSE_BIT = 0x80;
    static final int EVENT_STREAM_ID = -1;
}
