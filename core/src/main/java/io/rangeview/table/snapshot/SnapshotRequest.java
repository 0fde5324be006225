package io.rangeview.table.snapshot;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.storage.FileList;
import io.rangeview.table.state.RangeState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks another replica for the {@link SnapshotChunk}s of a base range at {@code minIndex} or later.
 *
 * @param isCheckedFirst the source checks all its rows, sending empty chunks meanwhile, before it sends any, so that a
 *     drifted receiver never gives up its rows for those of another drifted replica
 * @param base what the receiver holds, or null if it needs all rows
 * @param keptDigests by table id, the digests of the tables that a receiver without a {@code base} keeps. The source sends none of their rows
 * @param acceptsDamage the receiver has never had a state of the range, so a damaged copy replaces nothing
 * @param heldFiles what the receiver has of a copy by {@link FileChunk}s, or null if it takes only rows
 * @param isUnpaced the receiver's copies on the maintenance budget have repeatedly ended before the start of the Raft log
 */
public record SnapshotRequest(
        int range,
        int epoch,
        long minIndex,
        boolean isCheckedFirst,
        @Nullable SnapshotBase base,
        Map<Integer, Long> keptDigests,
        boolean acceptsDamage,
        @Nullable FileList heldFiles,
        boolean isUnpaced)
        implements ProtobufMessage {
    public SnapshotRequest(int range, int epoch, long minIndex, boolean isCheckedFirst, @Nullable SnapshotBase base) {
        this(range, epoch, minIndex, isCheckedFirst, base, Map.of(), false, null, false);
    }

    public SnapshotRequest withInitialCheck() {
        return new SnapshotRequest(
                range, epoch, minIndex, true, base, keptDigests, acceptsDamage, heldFiles, isUnpaced);
    }

    /** Returns whether the kept tables have the rows that {@code state} describes. */
    public boolean matchesKeptTables(RangeState state) {
        return keptDigests.entrySet().stream().allMatch(kept -> state.getTableDigest(kept.getKey()) == kept.getValue());
    }
}
