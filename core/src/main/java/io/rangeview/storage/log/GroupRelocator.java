package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import java.util.List;
import java.util.Objects;

/**
 * Appends again the few required entries of groups that hold the log above its size limit. A group without a majority
 * can neither commit nor release its last entries, and would otherwise let the other groups fill the disk. The entries
 * replace themselves in one record, so a crash leaves one copy or the other. Only the writer calls it.
 */
final class GroupRelocator {
    private final SegmentedRaftLog log;
    private final LogState state;
    private final LogBuffer buffer;
    private final RaftLogOptions options;

    /** The monitor of {@code log} guards {@code state} and {@code buffer}. */
    GroupRelocator(SegmentedRaftLog log, LogState state, LogBuffer buffer, RaftLogOptions options) {
        this.log = log;
        this.state = state;
        this.buffer = buffer;
        this.options = options;
    }

    void relocateStalledGroups() {
        List<Integer> groupIds;
        synchronized (log) {
            groupIds = buffer.findGroupsRequiringMoreThan(options.getMaxSegmentCount());
        }
        long remainingBytes = options.segmentBytes() / 2;
        for (int groupId : groupIds) {
            remainingBytes -= relocateGroup(groupId, (int) remainingBytes);
            if (remainingBytes <= 0) {
                return;
            }
        }
    }

    /** Relocates the group if its required entries fit in about {@code maxBytes}, and returns the bytes appended. */
    private long relocateGroup(int groupId, int maxBytes) {
        GroupIndex group;
        long changeCount;
        long firstIndex;
        synchronized (log) {
            group = Objects.requireNonNull(state.findGroup(groupId));
            changeCount = group.getChangeCount();
            firstIndex = group.getReleasedIndex() + 1;
            // The records may also hold entries that are released or replaced.
            List<GroupIndex.Span> spans = group.findSpans(firstIndex, Long.MAX_VALUE, 4L * maxBytes);
            if (groupId == ChunkedRelocator.SHADOW_GROUP_ID
                    || spans.isEmpty()
                    || spans.getLast().lastIndex() < group.getLastIndex()) {
                return 0;
            }
        }
        List<Entry> entries = log.readEntries(groupId, firstIndex, Long.MAX_VALUE, maxBytes);
        synchronized (log) {
            boolean isUnchanged = group.getChangeCount() == changeCount && group.getBaseIndex() < firstIndex;
            if (!isUnchanged || entries.isEmpty() || entries.getLast().index() != group.getLastIndex()) {
                return 0;
            }
            long previousBytes = buffer.getUnsyncedBytes();
            log.append(groupId, entries);
            log.trimSegments();
            return buffer.getUnsyncedBytes() - previousBytes;
        }
    }
}
