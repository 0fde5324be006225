package io.rangeview.cluster;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;

/**
 * What a node states about itself.
 *
 * @param machine nodes with the same name share hardware, and hold no range together where that is possible
 * @param address an IP address literal
 */
public record NodeInfo(
        long id, String rack, String machine, String address, int internodePort, int cqlPort, int adminPort) {
    public static final int DEFAULT_INTERNODE_PORT = 7000;

    /** Rejects JSON that lacks a field while it is decoded, before the metadata group can commit it. */
    public NodeInfo {
        requireNonNull(rack, "rack");
        requireNonNull(machine, "machine");
        requireNonNull(address, "address");
    }

    public InetSocketAddress getInternodeAddress() {
        return new InetSocketAddress(address, internodePort);
    }

    /** Returns the name by which operators know the node: its address, with its internode port unless that is 7000. */
    public String formatName() {
        if (internodePort == DEFAULT_INTERNODE_PORT) {
            return address;
        }
        return (address.contains(":") ? "[" + address + "]" : address) + ":" + internodePort;
    }

    public boolean hasSameEndpoint(NodeInfo other) {
        return address.equals(other.address) && internodePort == other.internodePort;
    }
}
