package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataCommand.SetReplicaLayout;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.metadata.MetadataMessage.VersionQuery;
import io.rangeview.cluster.metadata.MetadataMessage.VersionReport;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Submits one {@link SetReplicaLayout}. If the layout needs more nodes than the current one, that many members must answer a query first: a
 * dead one would stall the change, and could no longer be replaced or removed. The failure detector cannot decide this, because it notices a
 * death only after seconds. Not thread-safe.
 */
final class LayoutChange {
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardRuntime runtime;
    private final RpcChannel<MetadataMessage> channel;
    private final CommandForwarder forwarder;
    private final MetadataCommand command;
    private final ReplicaLayout layout;
    private final CompletableFuture<CommandResult> future;
    private final long deadlineNanos;
    private final Set<Long> answeredNodeIds = new HashSet<>();

    LayoutChange(
            ShardRuntime runtime,
            RpcChannel<MetadataMessage> channel,
            CommandForwarder forwarder,
            MetadataCommand command,
            CompletableFuture<CommandResult> future) {
        this.runtime = runtime;
        this.channel = channel;
        this.forwarder = forwarder;
        this.command = command;
        this.layout = findLayout(command).orElseThrow();
        this.future = future;
        this.deadlineNanos = runtime.getNowNanos() + ANSWER_TIMEOUT_NANOS;
    }

    /** Returns the layout that {@code command} sets. */
    static Optional<ReplicaLayout> findLayout(MetadataCommand command) {
        return switch (command) {
            case SetReplicaLayout change -> Optional.of(change.layout());
            case MetadataCommand.RunAsRole wrapper -> findLayout(wrapper.command());
            default -> Optional.empty();
        };
    }

    /** Queries the members that have not answered, until it can submit or refuse the command. */
    void pollMembers(Supplier<ClusterMetadata> metadataSupplier) {
        ClusterMetadata metadata = metadataSupplier.get();
        List<Member> silentMembers = metadata.members().stream()
                .filter(member -> member.isActive() && !answeredNodeIds.contains(member.getId()))
                .toList();
        int liveCount = metadata.countActiveMembers() - silentMembers.size();
        CommandResult memberCountResult = RangeTransitions.checkMemberCount(metadata, layout);
        if (!memberCountResult.isAccepted()) {
            future.complete(memberCountResult);
        } else if (layout.getMinNodeCount()
                <= Math.max(liveCount, metadata.replicaLayout().getMinNodeCount())) {
            forwarder.submitCommand(command, future);
        } else if (runtime.getNowNanos() - deadlineNanos >= 0) {
            future.complete(CommandResult.createRefusal(layout.describeCounts() + " need at least "
                    + layout.getMinNodeCount() + " live nodes, and " + liveCount + " answer; add nodes first, or start "
                    + silentMembers.stream()
                            .map(member -> member.info().formatName())
                            .collect(Collectors.joining(", "))));
        } else {
            silentMembers.forEach(member -> queryNode(member.getId()));
            runtime.loop().schedule(POLL_INTERVAL_NANOS, () -> pollMembers(metadataSupplier));
        }
    }

    private void queryNode(long nodeId) {
        channel.pollNode(
                nodeId,
                new VersionQuery(ShardRuntime.NO_NODE),
                VersionReport.class,
                ANSWER_TIMEOUT_NANOS,
                _ -> answeredNodeIds.add(nodeId));
    }
}
