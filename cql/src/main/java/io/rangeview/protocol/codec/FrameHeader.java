package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.ProtocolConstants;

/**
 * The start of every frame: {@code [version:1][flags:1][streamId:2][opcode:1][bodyLength:4]}. The top bit of the version
 * marks a response. Versions 1 and 2 have a one-byte stream id.
 */
public record FrameHeader(int version, int flags, int streamId, int opcode, int bodyLength) {
    public static final int BYTES = 9;
    public static final int FLAGS_OFFSET = 1;
    public static final int BODY_LENGTH_OFFSET = 5;
    public static final int MIN_VERSION = ProtocolConstants.Version.V4;
    public static final int MAX_VERSION = ProtocolConstants.Version.V5;
    public static final int RESPONSE_BIT = 0x80;
    public static final int EVENT_STREAM_ID = -1;
}
