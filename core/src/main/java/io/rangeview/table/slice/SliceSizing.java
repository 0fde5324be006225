package io.rangeview.table.slice;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.snapshot.HashedChunk;

/** Chooses a table's slice count from the density of its records at a few tokens. A store's own estimates include the large cells. */
public final class SliceSizing {
    /** The digests then take at most 1/4,096 of a table's size. */
    public static final int SLICE_BYTES = 16 << 10;

    /** A sole survivor reads a table with fewer slices whole. */
    private static final int MIN_SLICE_COUNT = 256;

    private static final int SAMPLE_COUNT = 8;

    private SliceSizing() {}

    /** Returns a count for slices of one to two times {@code sliceBytes}, or 0 for a small table. It blocks on the disk. */
    public static int selectSliceCount(StoreReader store, RangeKeyspace keyspace, int tableId, int sliceBytes) {
        long firstToken = keyspace.layout().getFirstToken(keyspace.range());
        long intervalWidth =
                Long.divideUnsigned(keyspace.layout().getLastToken(keyspace.range()) - firstToken, SAMPLE_COUNT);
        double sampledShare = 0;
        double sampledBytes = 0;
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            long startToken = firstToken + sampleIndex * intervalWidth;
            KeyRange keys = RowKeys.getTokenKeyRange(tableId, startToken, startToken + intervalWidth - 1);
            HashedChunk sample = HashedChunk.hashRows(store, keys, sliceBytes);
            KeyRange remainingKeys = sample.remainingKeys();
            sampledBytes += sample.byteCount();
            if (remainingKeys == null) {
                return 0;
            }
            sampledShare +=
                    (RowKeys.getToken(remainingKeys.start()) - startToken) / (SAMPLE_COUNT * (double) intervalWidth);
        }
        double sliceCount = Math.min(sampledBytes / sampledShare / sliceBytes, SliceDigests.getMaxSliceCount(keyspace));
        return sliceCount < MIN_SLICE_COUNT ? 0 : Integer.highestOneBit((int) sliceCount);
    }
}
