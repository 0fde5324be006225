package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Makes the kernel close a connection rather than retransmit a response after its client's timeout, as after a partition. Confined
 * to the connection's event loop.
 *
 * <p>{@code TCP_USER_TIMEOUT} would also close the connection of a client that is reachable but does not read, so it is off while the
 * client's receive window is closed.
 */
final class DeliveryTimeout {
    /** Well below the shortest timeout, which is 1 s. */
    private static final long CHECK_INTERVAL_MILLIS = 250;

    /** For how long a response may be undelivered, and so keeps a longer timeout from replacing its own. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Channel channel;
    private final BooleanSupplier windowClosureTest;
    private long timeoutSeconds;
    private long retentionEndNanos;
    private boolean isSuspended;

    DeliveryTimeout(Channel channel, BooleanSupplier windowClosureTest) {
        this.channel = channel;
        this.windowClosureTest = windowClosureTest;
    }

    /** The kernel backs off without an unacknowledged segment only while it probes a closed window. */
    static boolean isReceiveWindowClosed(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket)) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.unacked() == 0 && info.backoff() > 0;
    }

    /** Call this before writing a response whose client may time out in {@code remainingNanos}. */
    void limitDeliveryTime(long remainingNanos) {
        long newSeconds = Math.max(1, TimeUnit.NANOSECONDS.toSeconds(remainingNanos) - 1);
        long nowNanos = channel.eventLoop().ticker().nanoTime();
        if (timeoutSeconds == 0) {
            scheduleCheck();
        } else if (newSeconds > timeoutSeconds && nowNanos - retentionEndNanos < 0) {
            return;
        }
        retentionEndNanos = nowNanos + RETENTION_NANOS;
        if (newSeconds != timeoutSeconds) {
            timeoutSeconds = newSeconds;
            updateOption();
        }
    }

    private void scheduleCheck() {
        var _ = channel.eventLoop().schedule(this::checkWindow, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkWindow() {
        if (!channel.isActive()) {
            return;
        }
        if (windowClosureTest.getAsBoolean() != isSuspended) {
            isSuspended = !isSuspended;
            updateOption();
        }
        scheduleCheck();
    }

    private void updateOption() {
        int timeoutMillis = isSuspended ? 0 : (int) TimeUnit.SECONDS.toMillis(timeoutSeconds);
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
    }
}
