package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import io.netty.buffer.ByteBuf;
import io.rangeview.codec.DecodingException;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameHeader;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Decodes the bodies of request frames. Thread-safe. */
final class RequestDecoder {
    private static final int OPCODE_COUNT = 256;

    private final ByteBufCodec primitives = new ByteBufCodec();
    private final Message.@Nullable Codec[] version4Codecs = createCodecsByOpcode(Version.V4);
    private final Message.@Nullable Codec[] version5Codecs = createCodecsByOpcode(Version.V5);

    private static Message.@Nullable Codec[] createCodecsByOpcode(int version) {
        Message.@Nullable Codec[] codecsByOpcode = new Message.Codec[OPCODE_COUNT];
        List<Message.Codec> codecs = List.of(
                new Options.Codec(version),
                new Startup.Codec(version),
                new AuthResponse.Codec(version),
                new Register.Codec(version),
                new Prepare.Codec(version),
                new Batch.Codec(version));
        for (Message.Codec codec : codecs) {
            codecsByOpcode[codec.opcode] = codec;
        }
        return codecsByOpcode;
    }

    /**
     * Returns the request in {@code body}, or null for an {@code EXECUTE} whose prepared id {@code admitsExecution} refuses. Of a custom payload, only an {@link OrderPayload} counts.
     *
     * @throws DecodingException if the frame is malformed
     */
    @Nullable
    Message decode(FrameHeader header, ByteBuf body, BiPredicate<FrameHeader, byte[]> admitsExecution) {
        Message.Codec codec = (header.version() == Version.V4 ? version4Codecs : version5Codecs)[header.opcode()];
        boolean isStatement = header.opcode() == Opcode.EXECUTE || header.opcode() == Opcode.QUERY;
        if (codec == null && !isStatement) {
            throw new DecodingException("opcode " + header.opcode() + " is not a request");
        }
        // Version 5 ignores the flag. Older gocql versions set it on OPTIONS before STARTUP. Its body is never read.
        if ((header.flags() & FrameFlag.COMPRESSED) != 0
                && header.version() == Version.V4
                && header.opcode() != Opcode.OPTIONS) {
            throw new DecodingException("the frame is compressed, but no compression was negotiated");
        }
        try {
            OrderPayload payload = (header.flags() & FrameFlag.CUSTOM_PAYLOAD) == 0
                    ? null
                    : OrderPayload.decodePayload(primitives.readBytesMap(body));
            if (codec == null) {
                byte[] preparedId = header.opcode() == Opcode.EXECUTE ? primitives.readShortBytes(body) : null;
                return preparedId == null || admitsExecution.test(header, preparedId)
                        ? new StatementRequest(header, preparedId, body, primitives, payload)
                        : null;
            }
            Message request = codec.decode(body, primitives);
            return payload != null && request instanceof Batch batch ? new DeclaredBatch(batch, payload) : request;
        } catch (IllegalArgumentException exception) { // How the library reports a duplicate map key.
            throw new DecodingException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
