package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * As {@link GroupRelocator}, for a group whose required entries do not fit in one record, such as that of a witness beside a sole replica. It
 * appends them, chunk by chunk, to a <em>shadow</em> group. Once that has the last entry, one {@link LogRecord.AdoptShadow} gives them to the group.
 *
 * <p>Invariant: the group itself changes only by that record, so a crash leaves one copy or the other. The copies are at most half of what the log writes.
 */
final class ChunkedRelocator {
    static final int SHADOW_GROUP_ID = Integer.MIN_VALUE;

    /** A read of one entry decodes its whole record. */
    private static final int CHUNKS_PER_SEGMENT = 32;

    private record Relocation(int groupId, GroupIndex group, long rewriteCount) {}

    private final SegmentedRaftLog log;
    private final LogState state;
    private final LogBuffer buffer;
    private final RaftLogOptions options;
    private @Nullable Relocation relocation;
    private long creditedSequence;
    private long creditBytes;

    /** The monitor of {@code log} guards {@code state}, {@code buffer} and this object. */
    ChunkedRelocator(SegmentedRaftLog log, LogState state, LogBuffer buffer, RaftLogOptions options) {
        this.log = log;
        this.state = state;
        this.buffer = buffer;
        this.options = options;
        this.creditedSequence = state.getFirstSequence();
    }

    /** Returns whether {@link #relocateChunk} has work. The caller holds the monitor. */
    boolean prepareChunk() {
        long sequence = buffer.getOpenFrame().getSequence();
        creditBytes = Math.min(
                creditBytes + (sequence - creditedSequence) * options.segmentBytes() / 2, options.maxBytes() / 2);
        creditedSequence = sequence;
        List<Integer> groupIds = buffer.findGroupsRequiringMoreThan(options.getMaxSegmentCount());
        if (relocation == null || !groupIds.contains(relocation.groupId()) || isRewritten(relocation)) {
            discardShadow();
            groupIds.stream()
                    .filter(groupId -> groupId != SHADOW_GROUP_ID)
                    .findFirst()
                    .ifPresent(this::startRelocation);
        }
        return relocation != null && creditBytes > 0;
    }

    /** Copies the next chunk. It blocks on the disk, and only one thread may call it at a time. */
    void relocateChunk() {
        Relocation current;
        long firstIndex;
        synchronized (log) {
            current = relocation;
            if (current == null) {
                return;
            }
            firstIndex = log.getGroup(SHADOW_GROUP_ID).lastIndex() + 1;
        }
        List<Entry> entries = log.readEntries(
                current.groupId(), firstIndex, Long.MAX_VALUE, options.segmentBytes() / CHUNKS_PER_SEGMENT);
        synchronized (log) {
            if (entries.isEmpty() || isRewritten(current)) {
                discardShadow();
                return;
            }
            long previousBytes = buffer.getUnsyncedBytes();
            log.append(SHADOW_GROUP_ID, entries);
            creditBytes -= buffer.getUnsyncedBytes() - previousBytes;
            if (entries.getLast().index() == current.group().getLastIndex()) {
                buffer.addRecord(new LogRecord.AdoptShadow(current.groupId()));
                relocation = null;
                log.trimSegments();
            }
        }
    }

    private void startRelocation(int groupId) {
        GroupIndex group = state.getGroups().get(groupId);
        if (group != null) {
            long baseIndex = group.getReleasedIndex();
            buffer.addRecord(new LogRecord.Reset(SHADOW_GROUP_ID, baseIndex, group.getTerm(baseIndex)));
            relocation = new Relocation(groupId, group, group.getRewriteCount());
        }
    }

    /** It also deletes the shadow of an earlier process. */
    private void discardShadow() {
        relocation = null;
        GroupIndex shadow = state.findGroup(SHADOW_GROUP_ID);
        if (shadow != null && shadow.getLastIndex() > shadow.getBaseIndex()) {
            log.resetToSnapshot(SHADOW_GROUP_ID, 0, 0);
        }
    }

    private static boolean isRewritten(Relocation current) {
        return current.group().getRewriteCount() != current.rewriteCount();
    }
}
