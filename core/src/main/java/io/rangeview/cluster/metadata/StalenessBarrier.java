package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.metadata.MetadataMessage.VersionQuery;
import io.rangeview.cluster.metadata.MetadataMessage.VersionReport;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StalenessDecrease;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Waits until no node applies a {@code max_staleness} that was lowered. The metadata leader removes a {@link StalenessDecrease}
 * from the schema once every node has stored it, or once the former bound has elapsed. Not thread-safe.
 */
final class StalenessBarrier {
    /** When this process first saw a decrease. */
    private record Observation(long metadataVersion, long monotonicNanos) {}

    private record Waiter(String viewName, long deadlineNanos, CompletableFuture<Void> future) {}

    private final ShardRuntime runtime;
    private final RpcChannel<MetadataMessage> channel;
    private final CommandForwarder forwarder;
    private final Map<StalenessDecrease, Observation> observations = new HashMap<>();
    private final Map<Long, Long> durableVersionsByNodeId = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean isSubmitting;

    StalenessBarrier(ShardRuntime runtime, RpcChannel<MetadataMessage> channel, CommandForwarder forwarder) {
        this.runtime = runtime;
        this.channel = channel;
        this.forwarder = forwarder;
    }

    void addWaiter(String viewName, CompletableFuture<Void> future) {
        waiters.add(new Waiter(viewName, runtime.getNowNanos() + CommandForwarder.TIMEOUT.toNanos(), future));
    }

    void handleTick(ClusterMetadata metadata, boolean isLeader) {
        Schema schema = metadata.schema();
        Map<String, StalenessDecrease> decreases = schema.getStalenessDecreases();
        observations.keySet().retainAll(decreases.values());
        Set<String> finishedViewNames = new TreeSet<>();
        Set<Long> pendingNodeIds = new TreeSet<>();
        decreases.forEach((viewName, decrease) -> {
            List<Long> nodeIds = listPendingNodes(metadata, decrease);
            pendingNodeIds.addAll(nodeIds);
            if (nodeIds.isEmpty()) {
                finishedViewNames.add(viewName);
            }
        });
        if (isLeader) {
            pendingNodeIds.forEach(this::queryVersion);
        }
        if (isLeader && !isSubmitting && !finishedViewNames.isEmpty()) {
            isSubmitting = true;
            forwarder.submitCommand(
                    new MetadataCommand.UpdateSchema(
                            schema.version(), schema.withoutStalenessDecreases(finishedViewNames)),
                    () -> isSubmitting = false);
        }
        waiters.forEach(waiter -> completeIfDue(waiter, schema));
        waiters.removeIf(waiter -> waiter.future().isDone());
    }

    private void queryVersion(long nodeId) {
        channel.pollNode(
                nodeId,
                new VersionQuery(ShardRuntime.NO_NODE),
                VersionReport.class,
                CommandForwarder.TIMEOUT.toNanos(),
                report -> durableVersionsByNodeId.put(nodeId, report.durableVersion()));
    }

    /** Returns the nodes that may still apply the former bound. Without the decrease, a node gets no later proof. */
    private List<Long> listPendingNodes(ClusterMetadata metadata, StalenessDecrease decrease) {
        Observation observation =
                observations.computeIfAbsent(decrease, _ -> new Observation(metadata.version(), runtime.getNowNanos()));
        // The ranges, which give the proofs, apply the schema after this node.
        long durationNanos = RoleLease.addDriftMargin(TimeUnit.MILLISECONDS.toNanos(decrease.formerMillis()))
                + CommandForwarder.TIMEOUT.toNanos();
        if (runtime.getNowNanos() - observation.monotonicNanos() >= durationNanos) {
            return List.of();
        }
        return Stream.concat(
                        metadata.members().stream()
                                .filter(member -> !member.isDiskLost())
                                .map(Member::getId),
                        AbsentNodes.listNodeIds(metadata, runtime.clock(), durationNanos).stream())
                .filter(nodeId -> durableVersionsByNodeId.getOrDefault(nodeId, 0L) < observation.metadataVersion())
                .toList();
    }

    private void completeIfDue(Waiter waiter, Schema schema) {
        StalenessDecrease decrease = schema.getStalenessDecreases().get(waiter.viewName());
        if (decrease == null) {
            waiter.future().complete(null);
        } else if (runtime.getNowNanos() - waiter.deadlineNanos() >= 0) {
            waiter.future()
                    .completeExceptionally(new TimeoutException(
                            "The schema change is committed, but a node that is unreachable, or was removed in its absence, may still serve "
                                    + waiter.viewName() + " with the former max_staleness of "
                                    + TimeUnit.MILLISECONDS.toSeconds(decrease.formerMillis()) + " s"));
        }
    }
}
