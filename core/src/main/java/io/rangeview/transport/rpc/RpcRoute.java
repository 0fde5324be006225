package io.rangeview.transport.rpc;

/** The way to {@code nodeId}. {@code peerId} relays the messages unless it is that node, so that one broken link stops no call. */
public record RpcRoute(long peerId, long nodeId) {
    public static RpcRoute createDirect(long nodeId) {
        return new RpcRoute(nodeId, nodeId);
    }

    public boolean isDirect() {
        return peerId == nodeId;
    }
}
