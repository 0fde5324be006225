package io.rangeview.table.replica;

import io.rangeview.replication.RaftHost;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;

/** Sends the {@link ChainReport}s of one shard. */
record ChainSender(Transport transport, RaftHost raftHost) {
    void sendNow(long nodeId, ChainReport report) {
        transport.send(nodeId, Channel.CHAIN, report);
        if (report.kind() == ChainReport.Kind.CHECK && transport.defersMessagesTo(nodeId)) {
            // A follower answers only once it has the commit index, which then shares the socket write.
            raftHost.sendDeferredMessages(nodeId);
        }
    }

    /** In a large cluster, the report travels in the node's next batch of appends or acknowledgements. */
    void sendDeferrable(long nodeId, ChainReport report) {
        if (transport.defersMessagesTo(nodeId)) {
            raftHost.sendAttachment(nodeId, report);
        } else {
            sendNow(nodeId, report);
        }
    }
}
