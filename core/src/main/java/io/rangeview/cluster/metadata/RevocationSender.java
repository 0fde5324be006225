package io.rangeview.cluster.metadata;

import io.rangeview.cluster.metadata.MetadataMessage.RevocationReceipt;
import io.rangeview.cluster.metadata.MetadataMessage.RevocationReport;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the peers the revocations that their recovery lacks, before this node stops because of that recovery. Not thread-safe. */
record RevocationSender(ShardRuntime runtime, Transport transport, RpcChannel<MetadataMessage> channel) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RevocationSender.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A peer that refuses the recovery too never confirms. */
    private static final int MAX_POLL_COUNT = 15;

    /** Runs {@code callback} once every reachable peer has stored {@code report}, or after {@link #MAX_POLL_COUNT} polls. */
    void sendReport(RevocationReport report, Runnable callback) {
        if (report.revocations().isEmpty()) {
            callback.run();
        } else {
            pollPeers(report, new HashSet<>(), 0, callback);
        }
    }

    private void pollPeers(RevocationReport report, Set<Long> confirmedIds, int pollCount, Runnable callback) {
        List<Long> pendingIds = transport.getReachablePeers().stream()
                .filter(peerId -> !confirmedIds.contains(peerId))
                .toList();
        if ((pendingIds.isEmpty() && !confirmedIds.isEmpty()) || pollCount == MAX_POLL_COUNT) {
            LOGGER.warn(
                    "The recovered metadata lacks revocations of the roles {}. {} other nodes have stored them",
                    report.revocations().stream()
                            .map(revocation -> revocation.oldRole().name())
                            .toList(),
                    confirmedIds.size());
            callback.run();
            return;
        }
        for (long peerId : pendingIds) {
            channel.pollNode(
                    peerId,
                    report,
                    RevocationReceipt.class,
                    MAX_POLL_COUNT * POLL_INTERVAL_NANOS,
                    _ -> confirmedIds.add(peerId));
        }
        runtime.loop().schedule(POLL_INTERVAL_NANOS, () -> pollPeers(report, confirmedIds, pollCount + 1, callback));
    }
}
