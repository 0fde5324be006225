package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.StatusChangeType;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.rangeview.protocol.codec.FrameHeader;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells a Python client that sends nothing from one whose packets are lost, by an incomplete request, and by frames that its kernel must acknowledge. Confined to the
 * connection's event loop.
 */
final class LinkProbe {
    enum State {
        /** The client's kernel has acknowledged all bytes, and no request is incomplete. */
        CONFIRMED,
        PENDING,
        /** A segment was retransmitted since the previous check. */
        LOSSY
    }

    /** @param minLossAgeNanos for {@link State#LOSSY}, a lower bound of the time since the latest retransmission */
    record Result(State state, long minLossAgeNanos) {
        static final Result CONFIRMED = new Result(State.CONFIRMED, 0);
        static final Result PENDING = new Result(State.PENDING, 0);
    }

    private final Channel channel;
    private final ResponseWriter responses;
    private final BooleanSupplier incompleteInputTest;
    private long retransmissionCount;

    LinkProbe(Channel channel, ResponseWriter responses, BooleanSupplier incompleteInputTest) {
        this.incompleteInputTest = incompleteInputTest;
        this.channel = channel;
        this.responses = responses;
    }

    /** Returns the outcome of the previous probe, and sends the next one if that has ended. */
    Result probeLink() {
        if (incompleteInputTest.getAsBoolean()) {
            return Result.PENDING;
        }
        if (!(channel instanceof EpollSocketChannel socket) || !channel.isActive()) {
            return Result.CONFIRMED;
        }
        EpollTcpInfo info = socket.tcpInfo();
        if (info.totalRetrans() != retransmissionCount) {
            retransmissionCount = info.totalRetrans();
            // The previous check may be arbitrarily old. A retransmission also updates `tcpi_last_data_sent`.
            return new Result(State.LOSSY, TimeUnit.MILLISECONDS.toNanos(info.lastDataSent()));
        }
        if (info.unacked() > 0 || info.backoff() > 0) {
            return Result.PENDING;
        }
        // An event has no stream id that a driver could reuse. This one states only what the driver already knows.
        responses.writeMessage(
                FrameHeader.EVENT_STREAM_ID, new StatusChangeEvent(StatusChangeType.UP, socket.localAddress()));
        return Result.CONFIRMED;
    }
}
