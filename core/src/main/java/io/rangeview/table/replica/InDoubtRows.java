package io.rangeview.table.replica;

import io.rangeview.replication.RaftGroup;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The partitions that a fenced survivor has changed in entries after {@link RaftGroup#getLeaderCommitIndex}: the writes that were in flight
 * when its leader failed.
 *
 * <p>Invariant: no base read returns such a partition. The former leader may serve reads too, behind a network partition and without those
 * entries, so a later read could otherwise return an older row.
 */
final class InDoubtRows {
    private final RaftGroup group;
    private final List<KeyRange> partitions = new ArrayList<>();

    /** The last entry whose effects {@link #partitions} does not describe. */
    private long unlistedIndex;

    private long listedIndex;

    InDoubtRows(RaftGroup group, long openingIndex) {
        this.group = group;
        this.unlistedIndex = openingIndex;
    }

    void addRecord(ChangeLogRecord record, boolean changesSchema) {
        long leaderCommitIndex = group.getLeaderCommitIndex();
        if (listedIndex != 0 && listedIndex <= leaderCommitIndex) {
            partitions.clear();
            listedIndex = 0;
        }
        for (long index = Math.max(record.firstIndex(), leaderCommitIndex + 1);
                index <= record.getLastIndex();
                index++) {
            listedIndex = index;
            unlistedIndex = changesSchema ? index : unlistedIndex;
            for (RowChange change : record.getEntry(index).rowChanges()) {
                long token = RowKeys.getToken(change.rowKey());
                partitions.add(RowKeys.getTokenKeyRange(RowKeys.getTableId(change.rowKey()), token, token));
            }
        }
    }

    /** Returns whether an entry that is in doubt may have changed any of the supplied keys in a store snapshot that was opened before this call. */
    boolean overlapsAny(Supplier<List<KeyRange>> keySupplier) {
        long leaderCommitIndex = group.getLeaderCommitIndex();
        if (leaderCommitIndex >= group.getCommitIndex()) {
            return false;
        }
        List<KeyRange> keyRanges = keySupplier.get();
        return unlistedIndex > leaderCommitIndex
                || listedIndex < group.getCommitIndex()
                || partitions.stream()
                        .anyMatch(partition -> keyRanges.stream()
                                .anyMatch(keys -> !keys.intersect(partition).isEmpty()));
    }
}
