package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;

/** The term of every index in {@code [baseIndex, lastIndex]}, stored as one position per term. */
final class TermIndex {
    /** Ascending in index and term. The first element is the log's base. */
    private final List<LogPosition> termStarts = new ArrayList<>();

    private long lastIndex;

    TermIndex(RecoveredState state) {
        termStarts.add(state.base());
        for (LogPosition start : state.termStarts()) {
            if (start.term() != getLastTerm()) {
                termStarts.add(start);
            }
        }
        lastIndex = state.lastIndex();
    }

    LogPosition getBase() {
        return termStarts.getFirst();
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastTerm() {
        return termStarts.getLast().term();
    }

    boolean contains(long index, long term) {
        return index >= getBase().index() && index <= lastIndex && getTerm(index) == term;
    }

    long getTerm(long index) {
        if (index <= lastIndex) {
            for (int position = termStarts.size() - 1; position >= 0; position--) {
                if (termStarts.get(position).index() <= index) {
                    return termStarts.get(position).term();
                }
            }
        }
        throw new IllegalArgumentException(
                "index " + index + " is outside [" + getBase().index() + ", " + lastIndex + "]");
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
        }
    }

    void truncateFrom(long index) {
        while (termStarts.getLast().index() >= index) {
            termStarts.removeLast();
        }
        lastIndex = index - 1;
    }

    void compactTo(long baseIndex) {
        LogPosition base = new LogPosition(baseIndex, getTerm(baseIndex));
        termStarts.removeIf(start -> start.index() <= baseIndex);
        termStarts.addFirst(base);
    }

    void reset(LogPosition base) {
        termStarts.clear();
        termStarts.add(base);
        lastIndex = base.index();
    }
}
