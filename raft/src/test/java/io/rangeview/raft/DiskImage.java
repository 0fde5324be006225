package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;

/** The content of one replica's disk: hard state, log and the state machine's last flush. */
final class DiskImage {
    HardState hardState = HardState.INITIAL;
    LogPosition base = new LogPosition(0, 0);
    AppliedPosition applied;
    long releasableIndex;
    private final List<Entry> entries = new ArrayList<>();

    DiskImage(AppliedPosition applied) {
        this.applied = applied;
    }

    DiskImage createCopy() {
        DiskImage copy = new DiskImage(applied);
        copy.hardState = hardState;
        copy.base = base;
        copy.releasableIndex = releasableIndex;
        copy.entries.addAll(entries);
        return copy;
    }

    long getLastIndex() {
        return base.index() + entries.size();
    }

    long getTerm(long index) {
        return index == base.index()
                ? base.term()
                : entries.get(getOffset(index)).term();
    }

    List<Entry> readEntries(long firstIndex, long lastIndex) {
        if (firstIndex <= base.index() || firstIndex > getLastIndex()) {
            return List.of();
        }
        return List.copyOf(entries.subList(getOffset(firstIndex), getOffset(Math.min(lastIndex, getLastIndex())) + 1));
    }

    void appendEntry(Entry entry) {
        entries.subList(getOffset(entry.index()), entries.size()).clear();
        entries.add(entry);
    }

    void resetLog(LogPosition newBase) {
        entries.clear();
        base = newBase;
    }

    void compactTo(long index) {
        LogPosition newBase = new LogPosition(index, getTerm(index));
        entries.subList(0, getOffset(index) + 1).clear();
        base = newBase;
    }

    RecoveredState recoverState() {
        List<LogPosition> termStarts = new ArrayList<>();
        for (Entry entry : entries) {
            if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
                termStarts.add(new LogPosition(entry.index(), entry.term()));
            }
        }
        List<Entry> membershipEntries = entries.stream()
                .filter(entry -> entry.type() == EntryType.MEMBERSHIP)
                .toList();
        return new RecoveredState(hardState, base, getLastIndex(), termStarts, membershipEntries);
    }

    private int getOffset(long index) {
        return Math.toIntExact(index - base.index() - 1);
    }
}
