package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import com.datastax.oss.protocol.internal.SegmentCodec;
import io.netty.buffer.ByteBuf;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameCompression;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.protocol.codec.SegmentReader;
import org.jspecify.annotations.Nullable;

/** The protocol version, compression and segments of one connection, which its STARTUP fixes. Confined to its event loop. */
final class WireFormat {
    private final ResponseQueue queue;
    private final InFlightUsage usage;
    private ResponseEncoder encoder = ResponseEncoder.getForVersion(FrameHeader.MIN_VERSION);
    private boolean isNegotiated;
    private @Nullable FrameCompression frameCompression;
    private @Nullable SegmentReader segmentReader;

    WireFormat(ResponseQueue queue, InFlightUsage usage) {
        this.queue = queue;
        this.usage = usage;
    }

    /** Returns whether a request may have {@code version}. If so, the responses now have it too. */
    boolean tryUseVersion(int version) {
        if (!isNegotiated && version >= FrameHeader.MIN_VERSION && version <= FrameHeader.MAX_VERSION) {
            encoder = ResponseEncoder.getForVersion(version);
        }
        return version == encoder.getVersion();
    }

    /** Applies to the bytes that follow the response to STARTUP, which must be queued. */
    void finishNegotiation(@Nullable FrameCompression compression) {
        isNegotiated = true;
        if (encoder.getVersion() == Version.V4) {
            frameCompression = compression;
            return;
        }
        SegmentCodec<ByteBuf> codec =
                new SegmentCodec<>(new ByteBufCodec(), compression == null ? Compressor.none() : compression);
        segmentReader = new SegmentReader(codec, usage::addBufferedBytes);
        queue.enableSegments(codec);
    }

    ResponseEncoder getEncoder() {
        return encoder;
    }

    /** Returns null also if whole segments are compressed. */
    @Nullable
    FrameCompression getFrameCompression() {
        return frameCompression;
    }

    @Nullable
    SegmentReader getSegmentReader() {
        return segmentReader;
    }
}
