package io.rangeview.transport.netty;

import java.net.InetAddress;
import java.util.Set;

/**
 * An injected partition. Existing connections lose all frames in the blocked directions until they time out. As with
 * real packet loss, a block in either direction prevents new connections.
 */
public record TrafficFilter(Set<InetAddress> blockedSenders, Set<InetAddress> blockedRecipients) {
    public static final TrafficFilter NONE = new TrafficFilter(Set.of(), Set.of());

    boolean blocksConnection(InetAddress address) {
        return blockedSenders.contains(address) || blockedRecipients.contains(address);
    }
}
