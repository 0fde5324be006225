package io.rangeview.storage.log;

import io.rangeview.codec.DecodingException;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.storage.log.StoredGroup.TermStart;
import java.util.ArrayList;
import java.util.List;

/**
 * One group's hard state, and the terms and locations of its entries in {@code (baseIndex, lastIndex]}. A record's
 * entries are live up to the first index of the next record; any beyond that were replaced.
 */
final class GroupIndex {
    /** The live entries {@code [firstIndex, lastIndex]} of the record at {@code location}. */
    record Span(RecordLocation location, long firstIndex, long lastIndex) {}

    private RecordTable records = new RecordTable();
    private final List<TermStart> termStarts = new ArrayList<>();
    private final List<Entry> membershipEntries = new ArrayList<>();
    private StoredHardState hardState = StoredHardState.INITIAL;
    private byte[] value = new byte[0];
    private long baseIndex;
    private long baseTerm;
    private long lastIndex;

    /** The term at {@code lastIndex}. Each append needs it, and {@code termStarts} would cost three cache misses. */
    private long lastTerm;

    private long durableIndex;
    private long replicatedIndex;
    private long pinnedIndex = Long.MAX_VALUE;
    private long changeCount;
    private long rewriteCount;

    /** Requires a first index of at most {@code lastIndex + 1}. Only recovery passes one at or below the base. */
    void append(long previousTerm, List<Entry> entries, RecordLocation location) {
        long firstIndex = entries.getFirst().index();
        if (firstIndex <= baseIndex) {
            reset(firstIndex - 1, previousTerm);
        } else if (firstIndex <= lastIndex) {
            rewriteCount++;
            records.truncate(records.countBeforeIndex(firstIndex));
            termStarts.removeIf(start -> start.index() >= firstIndex);
            membershipEntries.removeIf(entry -> entry.index() >= firstIndex);
            lastTerm = termStarts.isEmpty() ? baseTerm : termStarts.getLast().term();
        }
        records.add(firstIndex, location);
        for (Entry entry : entries) {
            if (entry.index() == baseIndex + 1 || entry.term() != lastTerm) {
                termStarts.add(new TermStart(entry.index(), entry.term()));
                lastTerm = entry.term();
            }
            if (entry.type() == EntryType.MEMBERSHIP) {
                membershipEntries.add(entry);
            }
        }
        lastIndex = entries.getLast().index();
        changeCount++;
    }

    void reset(long index, long term) {
        records.removeFirst(records.getSize());
        termStarts.clear();
        membershipEntries.clear();
        baseIndex = index;
        baseTerm = term;
        lastTerm = term;
        lastIndex = index;
        release(index, index);
        changeCount++;
        rewriteCount++;
    }

    /** Replaces the entries with those of {@code source}, which end at the same index, and empties that. */
    void takeEntries(GroupIndex source) {
        if (source.lastIndex != lastIndex) {
            throw new DecodingException(
                    "relocated entries must end at index " + lastIndex + ", got " + source.lastIndex);
        }
        if (source.baseIndex < baseIndex) {
            // Recovery has started from a checkpoint, which counts all earlier entries as released.
            release(source.baseIndex, source.baseIndex);
        }
        records = source.records;
        termStarts.clear();
        termStarts.addAll(source.termStarts);
        membershipEntries.clear();
        membershipEntries.addAll(source.membershipEntries);
        baseIndex = source.baseIndex;
        baseTerm = source.baseTerm;
        changeCount++;
        source.records = new RecordTable();
        source.reset(0, 0);
    }

    /** Forgets the entries in segments below {@code sequence}. */
    void trim(long sequence) {
        long newBaseIndex = getLastIndexBefore(sequence);
        if (newBaseIndex == baseIndex) {
            return;
        }
        baseTerm = getTerm(newBaseIndex);
        long nextTerm = getTerm(newBaseIndex + 1);
        baseIndex = newBaseIndex;
        records.removeFirst(records.countBeforeSegment(sequence));
        membershipEntries.removeIf(entry -> entry.index() <= newBaseIndex);
        termStarts.removeIf(start -> start.index() <= newBaseIndex + 1);
        if (baseIndex < lastIndex) {
            termStarts.addFirst(new TermStart(baseIndex + 1, nextTerm));
        }
    }

    void release(long newDurableIndex, long newReplicatedIndex) {
        durableIndex = newDurableIndex;
        replicatedIndex = newReplicatedIndex;
    }

    void pin(long newPinnedIndex) {
        pinnedIndex = newPinnedIndex;
    }

    /** Returns whether a responsive follower needs an entry in a segment below {@code sequence}. */
    boolean isPinnedBefore(long sequence) {
        return getLastIndexBefore(sequence) > Math.max(baseIndex, pinnedIndex);
    }

    /** Returns whether the state machine needs an entry in a segment below {@code sequence}. */
    boolean isRequiredBefore(long sequence) {
        return getLastIndexBefore(sequence) > getReleasedIndex();
    }

    /** Returns whether a follower needs an entry in a segment below {@code sequence}. */
    boolean isPreferredBefore(long sequence) {
        return getLastIndexBefore(sequence) > Math.max(baseIndex, replicatedIndex);
    }

    /** Returns the records that hold {@code [firstIndex, endIndex]}, until their lengths reach {@code maxBytes}. */
    List<Span> findSpans(long firstIndex, long endIndex, long maxBytes) {
        List<Span> spans = new ArrayList<>();
        long nextIndex = firstIndex;
        long byteCount = 0;
        int row = records.countBeforeIndex(firstIndex + 1) - 1;
        while (row >= 0 && nextIndex <= Math.min(endIndex, lastIndex) && (spans.isEmpty() || byteCount < maxBytes)) {
            long spanEnd = Math.min(endIndex, getLastIndexOfRows(row + 1));
            RecordLocation location = records.getLocation(row++);
            spans.add(new Span(location, nextIndex, spanEnd));
            byteCount += location.length();
            nextIndex = spanEnd + 1;
        }
        return spans;
    }

    /** Returns the term at {@code index}, which is at least {@code baseIndex}. */
    long getTerm(long index) {
        if (index >= lastIndex) {
            return lastTerm;
        }
        for (int position = termStarts.size() - 1; position >= 0; position--) {
            if (termStarts.get(position).index() <= index) {
                return termStarts.get(position).term();
            }
        }
        return baseTerm;
    }

    StoredGroup toStoredGroup() {
        return new StoredGroup(
                hardState, baseIndex, baseTerm, lastIndex, List.copyOf(termStarts), List.copyOf(membershipEntries));
    }

    StoredHardState getHardState() {
        return hardState;
    }

    void setHardState(StoredHardState hardState) {
        this.hardState = hardState;
    }

    byte[] getValue() {
        return value;
    }

    void setValue(byte[] value) {
        this.value = value;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Returns the highest index that the state machine does not need. */
    long getReleasedIndex() {
        return Math.max(baseIndex, durableIndex);
    }

    /** Returns a number that changes with every append and reset. */
    long getChangeCount() {
        return changeCount;
    }

    /** Returns a number that changes whenever an entry is replaced or discarded, other than by a trim. */
    long getRewriteCount() {
        return rewriteCount;
    }

    private long getLastIndexBefore(long sequence) {
        return getLastIndexOfRows(records.countBeforeSegment(sequence));
    }

    private long getLastIndexOfRows(int rowCount) {
        return rowCount == records.getSize() ? lastIndex : records.getFirstIndex(rowCount) - 1;
    }
}
