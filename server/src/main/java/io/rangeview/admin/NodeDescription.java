package io.rangeview.admin;

/**
 * The node that answers a request. It needs no other node, so it suits start-up checks.
 *
 * @param serving the node is a member, the cluster has placed its ranges, and the CQL port is open
 */
public record NodeDescription(long id, String clusterId, String address, long pid, boolean serving) {}
