package io.rangeview.admin;

import java.util.List;

/**
 * An injected network partition: the node discards all internode traffic from and to these IP addresses.
 *
 * @param inbound addresses whose messages the node discards
 * @param outbound addresses to which the node sends nothing
 */
public record BlockedPeers(List<String> inbound, List<String> outbound) {
    public static final BlockedPeers NONE = new BlockedPeers(List.of(), List.of());
}
