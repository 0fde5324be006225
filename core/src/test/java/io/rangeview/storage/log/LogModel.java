package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a log must hold after a sequence of random changes. Immutable. */
record LogModel(List<Group> groups, SortedMap<Long, Long> nodeValues) {
    static final int GROUP_COUNT = 3;
    static final LogModel EMPTY =
            new LogModel(Stream.generate(() -> Group.EMPTY).limit(GROUP_COUNT).toList(), new TreeMap<>());

    /** All entries since the last reset, trimmed or not. Those up to {@code releasedIndex} may be trimmed. */
    record Group(StoredHardState hardState, long resetIndex, long resetTerm, List<Entry> entries, long releasedIndex) {
        static final Group EMPTY = new Group(StoredHardState.INITIAL, 0, 0, List.of(), 0);

        long getLastIndex() {
            return resetIndex + entries.size();
        }

        long getTerm(long index) {
            return index == resetIndex
                    ? resetTerm
                    : getEntriesAfter(index - 1).getFirst().term();
        }

        List<Entry> getEntriesAfter(long index) {
            return entries.subList((int) (index - resetIndex), entries.size());
        }
    }

    /** Makes one random change to {@code log} and returns the model after it. Group ids start at -1. */
    LogModel applyRandomChange(RaftLog log, SplittableRandom random) {
        int choice = random.nextInt(100);
        if (choice < 4) {
            SortedMap<Long, Long> values = new TreeMap<>(nodeValues);
            long key = random.nextLong(3);
            if (choice == 0) {
                values.remove(key);
                log.removeNodeValue(key);
            } else {
                values.put(key, random.nextLong());
                log.saveNodeValue(key, values.get(key));
            }
            return new LogModel(groups, values);
        }
        int position = random.nextInt(GROUP_COUNT);
        List<Group> changed = new ArrayList<>(groups);
        changed.set(position, changeGroup(log, position - 1, groups.get(position), choice, random));
        return new LogModel(changed, nodeValues);
    }

    /** Returns whether {@code log} holds exactly this state, apart from released entries. */
    boolean matches(RaftLog log) {
        for (int position = 0; position < GROUP_COUNT; position++) {
            if (!matchesGroup(log, position - 1, groups.get(position))) {
                return false;
            }
        }
        return log.getNodeValues().equals(nodeValues);
    }

    private static Group changeGroup(RaftLog log, int groupId, Group group, int choice, SplittableRandom random) {
        long lastIndex = group.getLastIndex();
        if (choice < 6) {
            long index = random.nextLong(lastIndex + 10);
            long term = random.nextLong(10);
            log.resetToSnapshot(groupId, index, term);
            return new Group(group.hardState(), index, term, List.of(), index);
        }
        if (choice < 12) {
            var hardState = new StoredHardState(random.nextInt(3), random.nextLong(99), random.nextLong(99));
            log.saveHardState(groupId, hardState);
            return new Group(hardState, group.resetIndex(), group.resetTerm(), group.entries(), group.releasedIndex());
        }
        if (choice < 22) {
            long index = random.nextLong(group.releasedIndex(), lastIndex + 1);
            log.release(groupId, index, random.nextBoolean() ? index : 0);
            return new Group(group.hardState(), group.resetIndex(), group.resetTerm(), group.entries(), index);
        }
        long previousIndex = choice < 30 ? random.nextLong(group.releasedIndex(), lastIndex + 1) : lastIndex;
        List<Entry> appended = drawEntries(previousIndex, group.getTerm(previousIndex), random);
        log.append(groupId, appended);
        List<Entry> entries = new ArrayList<>(group.entries().subList(0, (int) (previousIndex - group.resetIndex())));
        entries.addAll(appended);
        return new Group(group.hardState(), group.resetIndex(), group.resetTerm(), entries, group.releasedIndex());
    }

    private static List<Entry> drawEntries(long previousIndex, long previousTerm, SplittableRandom random) {
        List<Entry> entries = new ArrayList<>();
        long term = previousTerm;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            byte[] payload = new byte[random.nextInt(random.nextInt(30) == 0 ? 3000 : 80)];
            random.nextBytes(payload);
            term += random.nextInt(8) / 7;
            EntryType type = random.nextInt(10) == 0 ? EntryType.MEMBERSHIP : EntryType.COMMAND;
            entries.add(new Entry(previousIndex + entries.size() + 1, term, type, payload));
        }
        return entries;
    }

    private static boolean matchesGroup(RaftLog log, int groupId, Group expected) {
        StoredGroup stored = log.getGroup(groupId);
        if (!stored.hardState().equals(expected.hardState())
                || stored.lastIndex() != expected.getLastIndex()
                || stored.baseIndex() < expected.resetIndex()
                || stored.baseIndex() > expected.releasedIndex()
                || stored.baseTerm() != expected.getTerm(stored.baseIndex())) {
            return false;
        }
        List<Entry> entries = expected.getEntriesAfter(stored.baseIndex());
        List<StoredGroup.TermStart> termStarts = new ArrayList<>();
        for (Entry entry : entries) {
            if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
                termStarts.add(new StoredGroup.TermStart(entry.index(), entry.term()));
            }
        }
        List<Entry> memberships = entries.stream()
                .filter(entry -> entry.type() == EntryType.MEMBERSHIP)
                .toList();
        return stored.termStarts().equals(termStarts)
                && areEqual(stored.membershipEntries(), memberships)
                && areEqual(log.readEntries(groupId, stored.baseIndex() + 1, Long.MAX_VALUE, 1 << 30), entries);
    }

    private static boolean areEqual(List<Entry> actual, List<Entry> expected) {
        boolean isEqual = actual.size() == expected.size();
        for (int position = 0; isEqual && position < actual.size(); position++) {
            Entry left = actual.get(position);
            Entry right = expected.get(position);
            isEqual = left.index() == right.index()
                    && left.term() == right.term()
                    && left.type() == right.type()
                    && Arrays.equals(left.payload(), right.payload());
        }
        return isEqual;
    }
}
