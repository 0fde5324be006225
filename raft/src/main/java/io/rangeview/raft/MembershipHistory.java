package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * The last committed membership and the later ones in the log. A membership takes effect when it is appended, and a
 * truncation reverts it.
 */
final class MembershipHistory {
    private record Change(long index, Membership membership, Membership fullMembership, Quorum quorum) {
        Change(long index, Membership membership) {
            this(index, membership, membership.withoutWitnesses(), new Quorum(membership));
        }
    }

    /** Ascending by index. Only the first is known to be committed, and its index is exact only if the log holds its entry. */
    private final List<Change> changes = new ArrayList<>();

    /** The last of {@link #changes}, which nearly every message reads. The list would cost two more cache misses. */
    private Change latest;

    MembershipHistory(long index, Membership membership) {
        latest = new Change(index, membership);
        changes.add(latest);
    }

    Membership getLatest() {
        return latest.membership();
    }

    Membership getLatestWithoutWitnesses() {
        return latest.fullMembership();
    }

    Membership getCommitted() {
        return changes.getFirst().membership();
    }

    /** Returns the membership at {@code baseIndex}, or {@link Membership#EMPTY} if a committed entry of the log replaces it. */
    Membership findAtBase(long baseIndex) {
        return changes.getFirst().index() <= baseIndex ? getCommitted() : Membership.EMPTY;
    }

    Quorum getQuorum() {
        return latest.quorum();
    }

    boolean isLatestCommitted() {
        return changes.size() == 1;
    }

    /**
     * Returns whether the node votes in the latest membership or, while that may be uncommitted, in the one before. A
     * node that an uncommitted change removes can hold the only log that wins an election.
     */
    boolean mayCampaign(long nodeId) {
        return getLatest().isVoter(nodeId)
                || (changes.size() > 1
                        && changes.get(changes.size() - 2).membership().isVoter(nodeId));
    }

    /** Returns whether the node is one of a bare majority, in the committed membership or a later one. */
    boolean hasBareMajorityWith(long nodeId) {
        for (int index = 0; index < changes.size(); index++) {
            Membership membership = changes.get(index).membership();
            if (membership.hasBareMajority() && membership.isCountedVoter(nodeId)) {
                return true;
            }
        }
        return false;
    }

    void append(Entry entry) {
        latest = new Change(entry.index(), Membership.fromBytes(entry.payload()));
        changes.add(latest);
    }

    void truncateFrom(long index) {
        changes.removeIf(change -> change.index() >= index);
        latest = changes.getLast();
    }

    void commitTo(long commitIndex) {
        while (changes.size() > 1 && changes.get(1).index() <= commitIndex) {
            changes.removeFirst();
        }
    }

    /** Replaces the memberships up to {@code position}, unless a later one is committed. */
    void restore(AppliedPosition position) {
        commitTo(position.index());
        if (changes.getFirst().index() <= position.index()) {
            changes.set(0, new Change(changes.getFirst().index(), position.membership()));
            latest = changes.getLast();
        }
    }
}
