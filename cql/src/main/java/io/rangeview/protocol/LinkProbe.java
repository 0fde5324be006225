package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.response.result.Void;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.function.BooleanSupplier;

/**
 * Tells a Python client that sends nothing from one whose packets are lost, by an incomplete request, and by frames that its kernel must acknowledge. Confined to the
 * connection's event loop.
 */
final class LinkProbe {
    /** The driver's pool never assigns this id, and the driver discards a response without a request. */
    private static final int UNUSED_STREAM_ID = Short.MAX_VALUE;

    enum State {
        /** The client's kernel has acknowledged all bytes, and no request is incomplete. */
        CONFIRMED,
        PENDING,
        /** A segment was retransmitted since the previous check. */
        LOSSY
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
    State probeLink() {
        if (incompleteInputTest.getAsBoolean()) {
            return State.PENDING;
        }
        if (!(channel instanceof EpollSocketChannel socket) || !channel.isActive()) {
            return State.CONFIRMED;
        }
        EpollTcpInfo info = socket.tcpInfo();
        if (info.totalRetrans() != retransmissionCount) {
            retransmissionCount = info.totalRetrans();
            return State.LOSSY;
        }
        if (info.unacked() > 0 || info.backoff() > 0) {
            return State.PENDING;
        }
        responses.writeMessage(UNUSED_STREAM_ID, Void.INSTANCE);
        return State.CONFIRMED;
    }
}
