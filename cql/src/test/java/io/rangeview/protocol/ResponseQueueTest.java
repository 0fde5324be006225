package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.CrcMismatchException;
import com.datastax.oss.protocol.internal.Segment;
import com.datastax.oss.protocol.internal.SegmentCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameHeader;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseQueueTest {
    private static final int FRAME_COUNT = 5;

    private final SegmentCodec<ByteBuf> codec = new SegmentCodec<>(new ByteBufCodec(), Compressor.none());
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final InFlightUsage usage = InFlightUsage.createForNode(CqlLimits.createForHeap(1 << 30));
    private final ResponseQueue queue = new ResponseQueue(channel, usage, () -> {});
    private final Random random = new Random(1);
    private final ByteBuf expectedBytes = Unpooled.buffer();

    /** A body of 131,062 bytes fills a segment. */
    @ParameterizedTest
    @CsvSource({"1,20000,true", "100,1000,true", "12,9000,true", "1,131062,true", "1,131063,false"})
    void frameIsSplitOnlyIfItExceedsASegment(int chunkCount, int chunkBytes, boolean isSelfContained)
            throws CrcMismatchException {
        queue.enableSegments(codec);
        for (int index = 0; index < FRAME_COUNT; index++) {
            appendFrame(chunkCount, chunkBytes);
        }
        channel.runPendingTasks();

        ByteBuf receivedBytes = Unpooled.buffer();
        for (ByteBuf output = channel.readOutbound(); output != null; output = channel.readOutbound()) {
            var header = codec.decodeHeader(output.readSlice(codec.headerLength() + SegmentCodec.CRC24_LENGTH));
            Segment<ByteBuf> segment = codec.decode(header, Unpooled.unreleasableBuffer(output));
            assertThat(segment.isSelfContained).isEqualTo(isSelfContained);
            receivedBytes.writeBytes(segment.payload);
            output.release();
        }
        assertThat(receivedBytes).isEqualTo(expectedBytes);
        assertThat(usage.getResponseBytes()).isZero();
    }

    private void appendFrame(int chunkCount, int chunkBytes) {
        byte[] header = new byte[FrameHeader.BYTES];
        ByteBuffer.wrap(header).putInt(FrameHeader.BODY_LENGTH_OFFSET, chunkCount * chunkBytes);
        appendBytes(header);
        for (int index = 0; index < chunkCount; index++) {
            byte[] chunk = new byte[chunkBytes];
            random.nextBytes(chunk);
            appendBytes(chunk);
        }
    }

    private void appendBytes(byte[] bytes) {
        queue.appendBytes(bytes);
        expectedBytes.writeBytes(bytes);
    }
}
