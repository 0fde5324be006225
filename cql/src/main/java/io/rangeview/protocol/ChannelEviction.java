package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes room on a full port, at the expense of the client address that holds the most idle connections. Thread-safe. */
public final class ChannelEviction {
    private record IdleChannel(Channel channel, InetAddress address, long sinceNanos) {}

    private static final AttributeKey<IdleChannel> IDLE_KEY = AttributeKey.valueOf(ChannelEviction.class, "idle");

    private ChannelEviction() {}

    public static void allowEviction(Channel channel) {
        if (channel.remoteAddress() instanceof InetSocketAddress address) {
            channel.attr(IDLE_KEY).set(new IdleChannel(channel, address.getAddress(), System.nanoTime()));
        }
    }

    public static void preventEviction(Channel channel) {
        channel.attr(IDLE_KEY).set(null);
    }

    /** Closes and removes the oldest evictable channel of the address that has the most, if it has at least {@code minCount}. */
    public static void evictChannel(ChannelGroup channels, int minCount) {
        evictChannel(channels, channels, minCount);
    }

    /** Counts all of {@code channels}, but closes and removes only one of {@code candidates}. */
    static void evictChannel(ChannelGroup channels, Set<Channel> candidates, int minCount) {
        List<IdleChannel> idleChannels = channels.stream()
                .map(channel -> channel.attr(IDLE_KEY).get())
                .filter(Objects::nonNull)
                .toList();
        Map<InetAddress, Long> countsByAddress =
                idleChannels.stream().collect(Collectors.groupingBy(IdleChannel::address, Collectors.counting()));
        long maxCount = countsByAddress.values().stream().reduce((long) minCount, Math::max);
        idleChannels.stream()
                .filter(idle -> countsByAddress.getOrDefault(idle.address(), 0L) == maxCount)
                .filter(idle -> candidates.contains(idle.channel()))
                .min(Comparator.comparingLong(IdleChannel::sinceNanos))
                .ifPresent(idle -> {
                    candidates.remove(idle.channel());
                    var _ = idle.channel().close();
                });
    }
}
