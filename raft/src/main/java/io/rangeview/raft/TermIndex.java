package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;

/** The term of every index in {@code [baseIndex, lastIndex]}, stored as one position per term. */
final class TermIndex {
    /** Ascending in index and term. The first element is the log's base. */
    private final List<LogPosition> termStarts = new ArrayList<>();

    private long lastIndex;

    // Copies from the ends of termStarts. Nearly every message reads them, and the list costs three cache misses.
    private long baseIndex;
    private long lastTerm;
    private long lastTermStartIndex;

    TermIndex(RecoveredState state) {
        termStarts.add(state.base());
        for (LogPosition start : state.termStarts()) {
            if (start.term() != termStarts.getLast().term()) {
                termStarts.add(start);
            }
        }
        lastIndex = state.lastIndex();
        copyEnds();
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastTerm() {
        return lastTerm;
    }

    boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    long getTerm(long index) {
        if (index >= lastTermStartIndex && index <= lastIndex) {
            return lastTerm;
        }
        if (index <= lastIndex) {
            for (int position = termStarts.size() - 1; position >= 0; position--) {
                if (termStarts.get(position).index() <= index) {
                    return termStarts.get(position).term();
                }
            }
        }
        throw new IllegalArgumentException("index " + index + " is outside [" + baseIndex + ", " + lastIndex + "]");
    }

    /** Returns the highest index whose index and term are at most those of {@code limit}, or -1. */
    long findLastIndexAtMost(LogPosition limit) {
        long candidateIndex = Math.min(limit.index(), lastIndex);
        for (LogPosition start : termStarts.reversed()) {
            if (start.index() <= candidateIndex) {
                if (start.term() <= limit.term()) {
                    return candidateIndex;
                }
                candidateIndex = start.index() - 1;
            }
        }
        return -1;
    }

    void append(long term) {
        lastIndex++;
        if (term != getLastTerm()) {
            termStarts.add(new LogPosition(lastIndex, term));
            copyEnds();
        }
    }

    void truncateFrom(long index) {
        while (termStarts.getLast().index() >= index) {
            termStarts.removeLast();
        }
        lastIndex = index - 1;
        copyEnds();
    }

    void compactTo(long index) {
        LogPosition base = new LogPosition(index, getTerm(index));
        termStarts.removeIf(start -> start.index() <= index);
        termStarts.addFirst(base);
        copyEnds();
    }

    void reset(LogPosition base) {
        termStarts.clear();
        termStarts.add(base);
        lastIndex = base.index();
        copyEnds();
    }

    private void copyEnds() {
        baseIndex = termStarts.getFirst().index();
        lastTerm = termStarts.getLast().term();
        lastTermStartIndex = termStarts.getLast().index();
    }
}
