package io.rangeview.raft;

import java.util.List;

/**
 * One replica's view of its log: terms, memberships and the recent entries.
 *
 * <p>Invariants: {@code baseIndex <= commitIndex <= lastIndex}, and {@code durableIndex <= writtenIndex <= lastIndex}.
 * The entries above {@code writtenIndex} are in the cache.
 */
final class ReplicaLog {
    private final RaftOutput output;
    private final TermIndex terms;
    private final EntryCache cache;
    private final MembershipHistory memberships;
    private long commitIndex;
    private long writtenIndex;
    private long durableIndex;
    private long truncationCount;
    private boolean hasUnsyncedWrites;

    /** The size of the cached entries above {@code commitIndex}, which only {@link #evictWrittenEntries} evicts. */
    private long uncommittedBytes;

    ReplicaLog(RecoveredState state, RaftOutput output) {
        this.output = output;
        terms = new TermIndex(state);
        cache = new EntryCache(state.lastIndex() + 1);
        memberships = new MembershipHistory(0, Membership.EMPTY);
        state.membershipEntries().forEach(memberships::append);
        commitIndex = state.base().index();
        writtenIndex = state.lastIndex();
        durableIndex = state.lastIndex();
    }

    TermIndex getTerms() {
        return terms;
    }

    MembershipHistory getMemberships() {
        return memberships;
    }

    long getBaseIndex() {
        return terms.getBaseIndex();
    }

    long getLastIndex() {
        return terms.getLastIndex();
    }

    LogPosition getLastPosition() {
        return new LogPosition(terms.getLastIndex(), terms.getLastTerm());
    }

    LogPosition getPosition(long index) {
        return new LogPosition(index, terms.getTerm(index));
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getTruncationCount() {
        return truncationCount;
    }

    long getUncommittedBytes() {
        return uncommittedBytes;
    }

    long getCachedBytes() {
        return cache.getByteCount();
    }

    long getFirstCachedIndex() {
        return cache.getFirstIndex();
    }

    /** Returns entries from {@code fromIndex}, which must be cached, to at most {@code toIndex}. */
    List<Entry> getCachedEntries(long fromIndex, long toIndex, int maxBytes) {
        return cache.getEntries(fromIndex, toIndex, maxBytes);
    }

    void append(Entry entry) {
        if (entry.index() != getLastIndex() + 1) {
            throw new IllegalArgumentException(
                    "entry index must be " + (getLastIndex() + 1) + ", got " + entry.index());
        }
        terms.append(entry.term());
        cache.append(entry);
        uncommittedBytes += entry.getByteCount();
        if (entry.type() == EntryType.MEMBERSHIP) {
            memberships.append(entry);
        }
    }

    /**
     * Adds a leader's entries, which follow a matching position, and replaces a conflicting suffix.
     *
     * @return false if they conflict with a committed entry. That happens when a snapshot has taught this replica of a
     *     commit that the sender, a deposed leader, does not know.
     */
    boolean merge(List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry.index() <= getLastIndex()) {
                if (terms.getTerm(entry.index()) == entry.term()) {
                    continue;
                }
                if (entry.index() <= commitIndex) {
                    return false;
                }
                truncateFrom(entry.index());
            }
            append(entry);
        }
        return true;
    }

    void commitTo(long index) {
        if (index > commitIndex) {
            uncommittedBytes -= cache.countBytes(commitIndex + 1, index);
            commitIndex = index;
            memberships.commitTo(index);
        }
    }

    /**
     * Adopts the committed {@code position} of a state machine.
     *
     * @return whether the log did not contain it and was discarded
     */
    boolean restore(AppliedPosition position) {
        if (position.index() < getBaseIndex()) {
            return false;
        }
        boolean isDiscarded = !terms.contains(position.index(), position.term());
        if (isDiscarded) {
            resetTo(new LogPosition(position.index(), position.term()));
        }
        commitTo(position.index());
        memberships.restore(position);
        return isDiscarded;
    }

    /** Forgets the entries up to {@code baseIndex}, which the disk no longer holds. */
    void compactTo(long baseIndex) {
        if (baseIndex > getBaseIndex()) {
            terms.compactTo(baseIndex);
        }
    }

    /** Writes the new entries, and returns whether anything was written since the last call. */
    boolean writeEntries() {
        boolean isSyncRequired = hasUnsyncedWrites || writtenIndex < getLastIndex();
        if (writtenIndex < getLastIndex()) {
            output.appendEntries(cache.getEntries(writtenIndex + 1, getLastIndex(), Long.MAX_VALUE));
            writtenIndex = getLastIndex();
        }
        hasUnsyncedWrites = false;
        return isSyncRequired;
    }

    void handleSync(SyncPoint point) {
        if (point.truncationCount() == truncationCount) {
            durableIndex = Math.max(durableIndex, point.lastIndex());
        }
    }

    /** Evicts the entries up to {@code unusedIndex}, and further committed ones while over {@code maxBytes}. */
    void evictEntries(long unusedIndex, int maxBytes) {
        long evictableIndex = Math.min(writtenIndex, commitIndex);
        while (cache.getFirstIndex() <= evictableIndex
                && (cache.getFirstIndex() <= unusedIndex || cache.getByteCount() > maxBytes)) {
            cache.evictFirst();
        }
    }

    /** Drops the uncommitted entries of {@code term} if they end the log. The disk keeps them until others replace them. */
    void dropUncommittedEntries(long term) {
        if (terms.getLastTerm() == term && commitIndex < getLastIndex()) {
            long previousIndex = terms.findLastIndexAtMost(new LogPosition(getLastIndex(), term - 1));
            truncateFrom(Math.max(commitIndex, previousIndex) + 1);
            hasUnsyncedWrites = true; // The truncation voids the pending syncs.
        }
    }

    /** Leaves the written entries only on the disk, committed or not, as a restart does. */
    void evictWrittenEntries() {
        uncommittedBytes -= cache.countBytes(commitIndex + 1, writtenIndex);
        while (cache.getFirstIndex() <= writtenIndex) {
            cache.evictFirst();
        }
    }

    private void truncateFrom(long index) {
        uncommittedBytes -= cache.countBytes(index, getLastIndex());
        terms.truncateFrom(index);
        cache.truncateFrom(index);
        memberships.truncateFrom(index);
        writtenIndex = Math.min(writtenIndex, index - 1);
        durableIndex = Math.min(durableIndex, index - 1);
        truncationCount++;
    }

    private void resetTo(LogPosition base) {
        if (base.index() <= commitIndex) {
            throw new IllegalStateException(
                    "snapshot at " + base + " conflicts with the log, which is committed to " + commitIndex);
        }
        terms.reset(base);
        cache.reset(base.index() + 1);
        memberships.truncateFrom(commitIndex + 1);
        commitIndex = base.index();
        writtenIndex = base.index();
        durableIndex = base.index(); // The state machine holds it durably, even if the reset is lost in a crash.
        uncommittedBytes = 0;
        truncationCount++;
        hasUnsyncedWrites = true;
        output.resetLog(base);
    }
}
