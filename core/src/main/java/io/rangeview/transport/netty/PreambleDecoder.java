package io.rangeview.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the peer's {@link Preamble}, then removes itself from the pipeline. Any error closes the socket. */
final class PreambleDecoder extends ByteToMessageDecoder {
    private static final long TIMEOUT_SECONDS = 5;

    private final Consumer<Preamble> callback;
    private @Nullable Future<?> timeout;

    PreambleDecoder(Consumer<Preamble> callback) {
        this.callback = callback;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() >= Preamble.BYTE_COUNT) {
            Preamble preamble = Preamble.readFrom(input);
            context.pipeline().remove(this);
            callback.accept(preamble);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
