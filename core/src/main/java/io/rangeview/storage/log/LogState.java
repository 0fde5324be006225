package io.rangeview.storage.log;

import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The result of applying the log's records in order. Live changes and recovery share it. Not thread-safe. */
final class LogState {
    private final SortedMap<Integer, GroupIndex> groups = new TreeMap<>();
    /** The same groups, for the lookups that every entry needs. */
    private final Int2ObjectHashMap<GroupIndex> groupsById = new Int2ObjectHashMap<>();

    private final SortedMap<Long, Long> nodeValues = new TreeMap<>();
    private long firstSequence = 1;

    void apply(LogRecord record, RecordLocation location) {
        switch (record) {
            case LogRecord.Append append -> applyAppend(append, location);
            case LogRecord.SaveHardState save ->
                getOrCreateGroup(save.groupId()).setHardState(save.hardState());
            case LogRecord.Reset reset -> getOrCreateGroup(reset.groupId()).reset(reset.index(), reset.term());
            case LogRecord.SaveGroupValue save ->
                getOrCreateGroup(save.groupId()).setValue(save.value());
            case LogRecord.AdoptShadow adopt ->
                getOrCreateGroup(adopt.groupId()).takeEntries(getOrCreateGroup(ChunkedRelocator.SHADOW_GROUP_ID));
            case LogRecord.SaveNodeValue save -> nodeValues.put(save.key(), save.value());
            case LogRecord.RemoveNodeValue remove -> nodeValues.remove(remove.key());
            case LogRecord.Trim trim -> {
                firstSequence = trim.firstSequence();
                groups.values().forEach(group -> group.trim(firstSequence));
            }
            case LogRecord.Checkpoint checkpoint -> checkpoint.records().forEach(nested -> apply(nested, location));
        }
    }

    LogRecord.Checkpoint createCheckpoint() {
        List<LogRecord> records = new ArrayList<>();
        records.add(new LogRecord.Trim(firstSequence));
        groups.forEach((groupId, group) -> {
            records.add(new LogRecord.SaveHardState(groupId, group.getHardState()));
            if (group.getValue().length > 0) {
                records.add(new LogRecord.SaveGroupValue(groupId, group.getValue()));
            }
            records.add(new LogRecord.Reset(groupId, group.getLastIndex(), group.getTerm(group.getLastIndex())));
        });
        nodeValues.forEach((key, value) -> records.add(new LogRecord.SaveNodeValue(key, value)));
        return new LogRecord.Checkpoint(records);
    }

    @Nullable
    GroupIndex findGroup(int groupId) {
        return groupsById.get(groupId);
    }

    SortedMap<Integer, GroupIndex> getGroups() {
        return groups;
    }

    SortedMap<Long, Long> getNodeValues() {
        return nodeValues;
    }

    /** Returns the oldest segment that is still needed. */
    long getFirstSequence() {
        return firstSequence;
    }

    private void applyAppend(LogRecord.Append append, RecordLocation location) {
        GroupIndex group = getOrCreateGroup(append.groupId());
        long firstIndex = append.entries().getFirst().index();
        if (firstIndex > group.getLastIndex() + 1) {
            throw new DecodingException(
                    "group " + append.groupId() + " skips from index " + group.getLastIndex() + " to " + firstIndex);
        }
        group.append(append.previousTerm(), append.entries(), location);
    }

    private GroupIndex getOrCreateGroup(int groupId) {
        GroupIndex group = groupsById.get(groupId);
        if (group == null) {
            group = new GroupIndex();
            groups.put(groupId, group);
            groupsById.put(groupId, group);
        }
        return group;
    }
}
