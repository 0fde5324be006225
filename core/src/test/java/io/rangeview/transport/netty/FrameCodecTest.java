package io.rangeview.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.SplitEncodable;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.table.snapshot.FileChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
    private static final int MAX_PAYLOAD_BYTES = 1 << 20;

    private final FrameWriter writer = new FrameWriter();
    private final ByteBuf stream = Unpooled.buffer();

    @Test
    void encodesAMessageWithATailAsTheSameFrameAsItsBytes() {
        ByteBuffer content = ByteBuffer.allocateDirect(1000).putLong(500, 7);
        Encodable message =
                SplitEncodable.concatenate(writer -> writer.writeInt(1), new FileChunk.Content("name", 2, content));
        byte[] bytes = message.toBytes();
        var allocator = new UnpooledByteBufAllocator(false);

        ByteBuf actual = new FrameWriter().encodeFrame(3, message, allocator);
        ByteBuf expected = new FrameWriter().encodeFrame(3, writer -> writer.writeRaw(bytes), allocator);

        assertThat(actual).isEqualTo(expected);
        assertThat(actual.readableBytes()).isGreaterThan(content.capacity());
        actual.release();
        expected.release();
    }

    @Test
    void reassemblesFramesHoweverTheStreamIsSplit() {
        Random random = new Random(1);
        List<String> sentTexts = new ArrayList<>();
        for (int index = 0; index < 2_000; index++) {
            String text = Integer.toString(index).repeat(random.nextInt(1 << random.nextInt(16)));
            sentTexts.add(text);
            writer.appendFrame(0, output -> output.writeString(text));
        }
        writer.drainTo(stream);

        FrameReader reader = new FrameReader();
        List<String> receivedTexts = new ArrayList<>();
        while (stream.isReadable()) {
            int byteCount = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(16)));
            reader.appendBytes(stream.readSlice(byteCount));
            ByteReader frame;
            while ((frame = reader.readFrame(MAX_PAYLOAD_BYTES)) != null) {
                frame.readByte();
                receivedTexts.add(frame.readString());
            }
            reader.shrinkBuffer();
        }

        assertThat(receivedTexts).isEqualTo(sentTexts);
    }

    @Test
    void freesTheArraysOfAnOversizedFrameAtOnce() {
        FrameReader reader = new FrameReader();
        writer.appendFrame(1, output -> output.writeBytes(new byte[7 << 20]));
        writer.appendFrame(2, output -> output.writeString("next"));
        writer.drainTo(reader);

        ByteReader largeFrame = reader.readFrame(8 << 20);

        assertThat(RetainedBytes.countArrayBytes(List.of(reader, writer))).isLessThan(MAX_PAYLOAD_BYTES);
        assertThat(reader.readFrame(MAX_PAYLOAD_BYTES).readByte()).isEqualTo(2);
        assertThat(largeFrame.readByte()).isEqualTo(1);
        assertThat(largeFrame.readBytes()).hasSize(7 << 20);
    }

    @Test
    void rejectsAFrameWithAnyBitFlipped() {
        writer.appendFrame(3, output -> output.writeString("payload"));
        int frameLength = writer.getLength();
        writer.drainTo(stream);
        stream.writeZero(MAX_PAYLOAD_BYTES);
        for (int bitIndex = 0; bitIndex < frameLength * Byte.SIZE; bitIndex++) {
            ByteBuf damaged = stream.copy();
            int byteIndex = bitIndex / Byte.SIZE;
            damaged.setByte(byteIndex, damaged.getByte(byteIndex) ^ (1 << (bitIndex % Byte.SIZE)));
            FrameReader reader = new FrameReader();
            reader.appendBytes(damaged);
            assertThatThrownBy(() -> reader.readFrame(MAX_PAYLOAD_BYTES)).isInstanceOf(DecodingException.class);
        }
    }

    @Test
    void leavesNoPartialFrameWhenEncodingThrows() {
        assertThatThrownBy(() -> writer.appendFrame(0, output -> {
                    output.writeLong(1);
                    throw new IllegalStateException("expected by the test");
                }))
                .isInstanceOf(IllegalStateException.class);
        assertThat(writer.getLength()).isZero();
    }
}
