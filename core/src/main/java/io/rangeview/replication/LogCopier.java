package io.rangeview.replication;

import io.rangeview.raft.Entry;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.RaftNode;
import io.rangeview.replication.ExtensionMessage.LogRequest;
import io.rangeview.replication.ExtensionMessage.LogResponse;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the most recent reachable log to a replica of a range that has no majority, and so no leader to do that. An override keeps one
 * replica's log and deletes the others, so it waits until {@link #isCopyPending} is false there.
 */
final class LogCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCopier.class);
    private static final int REQUEST_INTERVAL_TICKS = 20;
    /** A node of feature version 6 never answers. */
    private static final int MAX_UNANSWERED_REQUEST_COUNT = 15;

    private static final int MAX_RESPONSE_BYTES = 256 << 10;

    private static final class Source {
        /** Where the logs may match, or null for the end of this replica's log. */
        @Nullable
        LogPosition probe;

        int unansweredCount;
        boolean hasAnswered;
        boolean isExhausted;
        boolean isRequestDue;
    }

    private final HostContext host;
    private final int groupId;
    private final RaftNode node;
    private final GroupLog log;
    private final BiConsumer<Long, ExtensionMessage> sender;
    private final Map<Long, Source> sourcesByNodeId = new TreeMap<>();
    private final Set<Long> loadRecipientIds = new TreeSet<>();
    private long tickCount;

    LogCopier(HostContext host, int groupId, RaftNode node, GroupLog log, BiConsumer<Long, ExtensionMessage> sender) {
        this.host = host;
        this.groupId = groupId;
        this.node = node;
        this.log = log;
        this.sender = sender;
    }

    /** Returns whether the range has no majority, and a reachable member may hold entries that this replica has not synced. */
    boolean isCopyPending() {
        if (!isMajorityLost()) {
            return false;
        }
        addMembersAsSources();
        return sourcesByNodeId.entrySet().stream()
                .filter(entry -> host.availability().isReachable(entry.getKey()))
                .anyMatch(entry -> !entry.getValue().isExhausted || !isLogSynced());
    }

    void handleTick() {
        if (!isCopyAllowed()) {
            tickCount = 0;
            sourcesByNodeId.clear();
        } else if (++tickCount % REQUEST_INTERVAL_TICKS == 0) {
            addMembersAsSources();
            sourcesByNodeId.values().forEach(source -> source.isRequestDue = true);
            sendDueRequests();
        }
    }

    /** Each request waits for the sync of the previous entries, which bounds the memory of a copy. */
    void sendDueRequests() {
        if (sourcesByNodeId.isEmpty() || !isLogSynced()) {
            return;
        }
        sourcesByNodeId.forEach((nodeId, source) -> {
            if (source.isRequestDue && host.availability().isReachable(nodeId)) {
                source.isRequestDue = false;
                source.isExhausted |= !source.hasAnswered && ++source.unansweredCount > MAX_UNANSWERED_REQUEST_COUNT;
                LogPosition last = node.getLastPosition();
                sender.accept(nodeId, new LogRequest(last, source.probe == null ? last : source.probe));
            }
        });
    }

    void handleRequest(long senderId, LogRequest request) {
        LogPosition last = node.getLastPosition();
        if (request.last().isMoreRecentThan(last) && isCopyAllowed()) {
            // The sender may have become a member in an entry that this log lacks.
            sourcesByNodeId.computeIfAbsent(senderId, _ -> new Source());
        }
        node.compactTo(log.getBaseIndex());
        LogPosition previous =
                last.isMoreRecentThan(request.last()) ? node.findLastPositionAtMost(request.probe()) : null;
        if (previous == null) {
            sender.accept(senderId, new LogResponse(last, last, List.of()));
        } else if (node.getSendableIndex() == last.index() && loadRecipientIds.add(senderId)) {
            host.runtime()
                    .foregroundWorkers()
                    .submit(() -> log.readEntries(previous.index() + 1, last.index(), MAX_RESPONSE_BYTES), entries -> {
                        loadRecipientIds.remove(senderId);
                        if (!entries.isEmpty() && node.getLastPosition().equals(last) && isInLog(entries.getLast())) {
                            sender.accept(senderId, new LogResponse(last, previous, entries));
                        }
                    });
        }
    }

    /** @param hasSpace whether the log may grow now */
    void handleResponse(long senderId, LogResponse response, boolean hasSpace) {
        Source source = sourcesByNodeId.get(senderId);
        if (source == null || !isCopyAllowed()) {
            return;
        }
        boolean isMoreRecent = response.last().isMoreRecentThan(node.getLastPosition());
        if (isMoreRecent && response.entries().isEmpty() && !source.isExhausted) {
            LOGGER.warn(
                    "Range {}: the log of node {} ends at index {}, but no longer has the entries that follow this replica's index {}",
                    groupId,
                    senderId,
                    response.last().index(),
                    node.getLastIndex());
        }
        source.hasAnswered = true;
        source.isExhausted = !isMoreRecent || response.entries().isEmpty();
        if (source.isExhausted) {
            source.probe = null;
        } else if (hasSpace) {
            LogPosition probe = node.appendCopiedEntries(response.last(), response.previous(), response.entries());
            source.isRequestDue = !probe.equals(source.probe);
            source.probe = probe;
            sendDueRequests();
        }
    }

    private boolean isInLog(Entry entry) {
        var position = new LogPosition(entry.index(), entry.term());
        return position.equals(node.findLastPositionAtMost(position));
    }

    private boolean isLogSynced() {
        return node.getDurableIndex() == node.getLastIndex();
    }

    private void addMembersAsSources() {
        for (long nodeId : node.getMembership().listMembers()) {
            if (nodeId != host.runtime().nodeId()) {
                sourcesByNodeId.computeIfAbsent(nodeId, _ -> new Source());
            }
        }
    }

    private boolean isCopyAllowed() {
        return node.getLeaderId() == ShardRuntime.NO_NODE && isMajorityLost();
    }

    private boolean isMajorityLost() {
        return groupId >= 0 && !node.getMembership().hasMajority(host.availability()::isAvailable);
    }
}
