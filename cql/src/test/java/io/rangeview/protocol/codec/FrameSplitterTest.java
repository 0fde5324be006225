package io.rangeview.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

final class FrameSplitterTest {
    private final FrameSplitter splitter =
            new FrameSplitter(UnpooledByteBufAllocator.DEFAULT, new FrameSplitter.Listener() {
                @Override
                public boolean admitFrame(FrameHeader header) {
                    return true;
                }

                @Override
                public void handleFrame(FrameHeader header, ByteBuf body) {}
            });

    @Test
    void reportsIncompleteInputAfterEveryProperPrefixOfAFrame() {
        ByteBuf frame = Unpooled.wrappedBuffer(new byte[] {4, 0, 0, 1, 7, 0, 0, 0, 2, 0, 0});

        while (frame.isReadable()) {
            splitter.handleInput(frame.readSlice(1));

            assertThat(splitter.hasIncompleteHeader() || splitter.getIncompleteFrameNumber() != 0)
                    .as("input is incomplete after %d bytes", frame.readerIndex())
                    .isEqualTo(frame.isReadable());
        }
    }
}
