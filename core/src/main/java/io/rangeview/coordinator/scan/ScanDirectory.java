package io.rangeview.coordinator.scan;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataService;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.row.Hashes;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps each scan in the {@link ScanTable} of one node, because a driver sends its statements to any coordinator. Thread-safe. */
public final class ScanDirectory {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final MetadataService metadata;
    private final RpcChannel<ScanTable.Request> channel;
    private final ScanTable table = new ScanTable();
    private List<Long> activeNodeIds = List.of();

    /** Call it on the loop of {@code runtime}. */
    public ScanDirectory(ShardRuntime runtime, Transport transport, MetadataService metadata) {
        this.runtime = runtime;
        this.transport = transport;
        this.metadata = metadata;
        this.channel = new RpcChannel<>(runtime, transport, Channel.SCAN);
        updateMembers(metadata.getMetadata());
        metadata.addListener(runtime.loop(), this::updateMembers);
        channel.startServer(
                ScanTable.Request.class,
                (caller, request) -> channel.sendResponse(caller, table.handleRequest(request, runtime.getNowNanos())));
    }

    /** The result is empty if the scan's node does not answer, or may have an older release. Another node could not tell whether the scan has begun. */
    public CompletableFuture<Optional<ScanTable.Response>> sendRequest(ScanTable.Request request) {
        CompletableFuture<Optional<ScanTable.Response>> response = new CompletableFuture<>();
        runtime.loop().execute(() -> {
            long ownerId = activeNodeIds.stream()
                    .max(Comparator.comparingLong(nodeId -> Hashes.combine(nodeId, request.scanId())))
                    .orElse(runtime.nodeId());
            if (metadata.getMetadata().features().activeVersion() >= FeatureVersions.DATA_PATH
                    && transport.isReachable(ownerId)) {
                channel.startCall(
                        RpcRoute.createDirect(ownerId),
                        request,
                        ScanTable.Response.class,
                        TIMEOUT_NANOS,
                        response::complete);
            } else {
                response.complete(Optional.empty());
            }
        });
        return response;
    }

    /** After a restart or a change of the members, this node's table lacks the earlier statements of its scans. */
    private void updateMembers(ClusterMetadata current) {
        List<Long> nodeIds = current.members().stream()
                .filter(Member::isActive)
                .map(Member::getId)
                .toList();
        if (!nodeIds.equals(activeNodeIds)) {
            activeNodeIds = nodeIds;
            table.recordMissedStatements(current.schema().nextTableId(), runtime.getNowNanos());
        }
    }
}
