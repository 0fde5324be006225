package io.rangeview.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Observes all replicas of a group, and throws {@link AssertionError} when a safety property of Raft is violated. */
final class SafetyChecker {
    private record WrittenEntry(Entry entry, long previousTerm) {}

    private final Map<Long, Long> leadersByTerm = new HashMap<>();
    private final Map<LogPosition, WrittenEntry> writtenEntries = new HashMap<>();
    private final List<Entry> committedEntries = new ArrayList<>();
    private final TreeMap<Long, List<Membership>> writtenMemberships = new TreeMap<>();
    private final TreeMap<Long, Long> firstIndexesByTerm = new TreeMap<>();
    private final TreeMap<Long, Long> commitIndexesByTerm = new TreeMap<>();
    private AppliedPosition committedPosition;
    private long highestCommitIndex;
    private long highestFencedCommitIndex;
    private boolean ignoresIncompleteLeaders;

    SafetyChecker(Membership foundingMembership) {
        committedPosition = new AppliedPosition(0, 0, foundingMembership);
    }

    /** Lets a run continue to the violations that follow from a leader without a committed entry. */
    void ignoreIncompleteLeaders() {
        ignoresIncompleteLeaders = true;
    }

    long getHighestCommitIndex() {
        return highestCommitIndex;
    }

    long getLeaderCount() {
        return leadersByTerm.size();
    }

    LogPosition getCommittedLogPosition(long index) {
        return new LogPosition(index, committedEntries.get((int) index - 1).term());
    }

    AppliedPosition getCommittedPosition() {
        return committedPosition;
    }

    /** Returns whether the node is in the committed membership or in one that may still be committed. */
    boolean mayBeMember(long nodeId) {
        return committedPosition.membership().isMember(nodeId)
                || writtenMemberships.tailMap(committedPosition.index(), false).values().stream()
                        .flatMap(List::stream)
                        .anyMatch(membership -> membership.isMember(nodeId));
    }

    void checkLeader(long nodeId, long term) {
        long firstLeaderId = leadersByTerm.computeIfAbsent(term, _ -> nodeId);
        if (firstLeaderId != nodeId) {
            throw new AssertionError(
                    "election safety: nodes " + firstLeaderId + " and " + nodeId + " both lead term " + term);
        }
    }

    /** A leader's first entry must follow every entry that a leader of an earlier term commits, even afterwards. */
    void checkLeaderCompleteness(long term, long commitIndex) {
        commitIndexesByTerm.merge(term, commitIndex, Math::max);
        firstIndexesByTerm
                .tailMap(term, false)
                .forEach((laterTerm, firstIndex) -> requireLaterIndex(laterTerm, firstIndex, commitIndex));
    }

    /** By induction, equal entries with equal previous terms make the logs equal up to them. */
    void checkWrittenEntry(Entry entry, long previousTerm) {
        LogPosition position = new LogPosition(entry.index(), entry.term());
        WrittenEntry first = writtenEntries.putIfAbsent(position, new WrittenEntry(entry, previousTerm));
        if (firstIndexesByTerm.putIfAbsent(entry.term(), entry.index()) == null) {
            commitIndexesByTerm
                    .headMap(entry.term())
                    .values()
                    .forEach(commitIndex -> requireLaterIndex(entry.term(), entry.index(), commitIndex));
        }
        if (first == null && entry.type() == EntryType.MEMBERSHIP) {
            writtenMemberships
                    .computeIfAbsent(entry.index(), _ -> new ArrayList<>())
                    .add(Membership.fromBytes(entry.payload()));
        }
        if (first != null && (first.previousTerm() != previousTerm || !isSameEntry(first.entry(), entry))) {
            throw new AssertionError("log matching: two logs differ at or before " + position);
        }
    }

    void recordCommitIndex(long commitIndex) {
        highestCommitIndex = Math.max(highestCommitIndex, commitIndex);
    }

    /** A later leader must have the entries that a fenced survivor has committed, but a read may miss them until then. */
    void checkFencedCommit(LogPosition position) {
        if (position.index() > highestFencedCommitIndex) {
            highestFencedCommitIndex = position.index();
            checkLeaderCompleteness(position.term(), position.index());
        }
    }

    void checkAppliedEntry(long nodeId, Entry entry) {
        if (entry.index() == committedEntries.size() + 1) {
            committedEntries.add(entry);
            committedPosition = committedPosition.advance(entry);
        } else if (!isSameEntry(committedEntries.get((int) entry.index() - 1), entry)) {
            throw new AssertionError(
                    "state machine safety: node " + nodeId + " applied a different entry at index " + entry.index());
        }
    }

    void checkReadIndex(long nodeId, long commitIndexAtRequest, long readIndex) {
        if (readIndex < commitIndexAtRequest) {
            throw new AssertionError("linearizable reads: node " + nodeId + " got read index " + readIndex
                    + " after index " + commitIndexAtRequest + " was committed");
        }
    }

    private void requireLaterIndex(long term, long firstIndex, long commitIndex) {
        if (firstIndex <= commitIndex && !ignoresIncompleteLeaders) {
            throw new AssertionError("leader completeness: term " + term + " starts at index " + firstIndex
                    + ", but an earlier term has committed index " + commitIndex);
        }
    }

    private static boolean isSameEntry(Entry left, Entry right) {
        return left.term() == right.term()
                && left.type() == right.type()
                && Arrays.equals(left.payload(), right.payload());
    }
}
