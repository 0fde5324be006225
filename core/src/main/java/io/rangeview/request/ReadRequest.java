package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ViewBuckets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A scan of the rows of a base table or view, in key order.
 *
 * @param keys a non-empty range of the table's row keys; within one partition if {@code isReversed}
 * @param selectors the values to return for each row; empty to count rows
 * @param rowLimit the most rows to return; positive
 * @param maxResultBytes the result ends before a row that would take it above this size, even if that is its first row. Any result
 *     ends after the row with which it reaches 1 MiB
 * @param isSerial whether a view read must see every acknowledged write; base reads always do
 * @param bucketCount 1, or the number of reads of a view's buckets that the coordinator merges. Each row then ends with
 *     its stored key, as one more value, and the result has that share of the usual byte limit
 * @param includesStaticOnlyRows whether a partition with static cells and no live row yields one row, whose clustering
 *     and regular columns are null, if {@code keys} includes the partition's start
 * @param nowSeconds the Unix time at which values are tested for expiry; the coordinator sets it
 * @param provenSeconds the Unix time up to which the rows include every acknowledged write. The replica sets it, and
 *     it is not encoded
 * @param suspectedPauseMicros how much time the coordinator's clocks may have missed; 0 if another clock has confirmed its time
 * @param uncertaintySeconds how far the true time may be after {@code nowSeconds}. A read that depends on an expiry in between is refused
 * @param retention after which results a view read keeps its snapshots
 * @param snapshotIds the {@link ReadResult#snapshotIds} of the read that this one continues, or empty for new snapshots
 * @param subranges unless empty, a forward read skips the keys outside these. They are ascending and disjoint, and in a view they have one token.
 *     See {@link #listsSnapshotKeys} for their meaning in a reversed read
 * @param placement null unless this is a part of a paged read of a view with nullable clustering columns
 */
public record ReadRequest(
        int tableId,
        long schemaVersion,
        KeyRange keys,
        boolean isReversed,
        List<Selector> selectors,
        int rowLimit,
        int maxResultBytes,
        boolean isSerial,
        int bucketCount,
        boolean includesStaticOnlyRows,
        long nowSeconds,
        long provenSeconds,

        long suspectedPauseMicros,
        long uncertaintySeconds,
        SnapshotRetention retention,
        List<SnapshotId> snapshotIds,
        List<KeyRange> subranges,
        @Nullable KeyPlacement placement)
        implements Encodable {
    private static final SnapshotRetention[] RETENTIONS = SnapshotRetention.values();
    private static final int REVERSED_FLAG = 1;
    private static final int PLACEMENT_FLAG = 2;

    /** Creates a request whose result is not merged with others, and has no static-only rows. */
    public ReadRequest(
            int tableId,
            long schemaVersion,
            KeyRange keys,
            boolean isReversed,
            List<Selector> selectors,
            int rowLimit,
            boolean isSerial) {
        this(
                tableId,
                schemaVersion,
                keys,
                isReversed,
                selectors,
                rowLimit,
                Integer.MAX_VALUE,
                isSerial,
                1,
                false,
                0,
                Long.MAX_VALUE,
                0,
                0,
                SnapshotRetention.NEVER,
                List.of(),
                List.of(),
                null);
    }

    /**
     * One value of each result row.
     *
     * @param isStatic whether the column is static; its value is then repeated in each row of its partition
     */
    public record Selector(int columnId, Kind kind, boolean isStatic) implements Encodable {
        private static final Kind[] KINDS = Kind.values();

        /**
         * What is selected of the column; null if the column is null. For a multi-cell column, {@link #WRITE_TIME} and
         * {@link #TTL} give a list with one entry, which may be null, for each element or encoded field.
         */
        public enum Kind {
            VALUE,
            /** A bigint. View rows have no timestamps. */
            WRITE_TIME,
            /** A bigint: the highest timestamp of the column's elements. */
            MAX_WRITE_TIME,
            /** An int: the remaining seconds, or null for a value that does not expire. */
            TTL,
            /** As {@link #TTL}, until the whole row expires. This and the following kinds name a partition key column. */
            ROW_TTL,
            /** As {@link #WRITE_TIME}, of the liveness marker that an {@code INSERT} leaves. */
            MARKER_WRITE_TIME,
            /** As {@link #TTL}, of the liveness marker. */
            MARKER_TTL,
            /**
             * As {@link #VALUE}, of a view's key column. The result also has the stored rows that have expired or not yet started. Either all selectors have this kind or none.
             * It needs feature version 7.
             */
            STORED_KEY
        }

        /** Selects a value, or with {@code isWriteTime} its timestamp, of a column that is not static. */
        public Selector(int columnId, boolean isWriteTime) {
            this(columnId, isWriteTime ? Kind.WRITE_TIME : Kind.VALUE, false);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(columnId).writeEnum(kind).writeBoolean(isStatic);
        }

        static Selector readFrom(ByteReader reader) {
            return new Selector(reader.readVarInt(), reader.readEnum(KINDS), reader.readBoolean());
        }
    }

    /** Returns whether the keys span more than one token, and so more than one partition. */
    public boolean isScan() {
        int commonLength = Arrays.mismatch(keys.start(), keys.end());
        return commonLength >= 0 && commonLength < RowKeys.TOKEN_PREFIX_BYTES;
    }

    /**
     * Returns whether {@link #subranges} are all keys that this and later reads of a base partition take from its snapshot. One of
     * them is then {@link #keys}, so they do not restrict this read.
     */
    public boolean listsSnapshotKeys() {
        return retention == SnapshotRetention.ALWAYS && subranges.size() > 1 && subranges.contains(keys);
    }

    /** Returns the requested keys from {@code key} on, in the order of the read. */
    public KeyRange getKeysFrom(byte[] key) {
        return isReversed ? keys.withEnd(KeyRange.getSuccessor(key)) : keys.withStart(key);
    }

    public ReadRequest withKeys(KeyRange newKeys) {
        return copyRequest(newKeys, rowLimit, bucketCount, includesStaticOnlyRows, nowSeconds);
    }

    public ReadRequest withRowLimit(int newRowLimit) {
        return copyRequest(keys, newRowLimit, bucketCount, includesStaticOnlyRows, nowSeconds);
    }

    public ReadRequest withMaxResultBytes(int newMaxResultBytes) {
        return copyRequest(newMaxResultBytes, isSerial);
    }

    public ReadRequest withSerial() {
        return copyRequest(maxResultBytes, true);
    }

    public ReadRequest withStaticOnlyRows() {
        return copyRequest(keys, rowLimit, bucketCount, true, nowSeconds);
    }

    public ReadRequest withNowSeconds(long newNowSeconds) {
        return copyRequest(keys, rowLimit, bucketCount, includesStaticOnlyRows, newNowSeconds);
    }

    public ReadRequest withProvenSeconds(long newProvenSeconds) {
        return copyRequest(newProvenSeconds, suspectedPauseMicros, uncertaintySeconds);
    }

    public ReadRequest withSuspectedPause(long pauseMicros) {
        return pauseMicros == suspectedPauseMicros ? this : copyRequest(provenSeconds, pauseMicros, uncertaintySeconds);
    }

    public ReadRequest withUncertainty(long seconds) {
        return seconds == uncertaintySeconds ? this : copyRequest(provenSeconds, suspectedPauseMicros, seconds);
    }

    private ReadRequest copyRequest(long newProvenSeconds, long pauseMicros, long newUncertaintySeconds) {
        return new ReadRequest(
                tableId,
                schemaVersion,
                keys,
                isReversed,
                selectors,
                rowLimit,
                maxResultBytes,
                isSerial,
                bucketCount,
                includesStaticOnlyRows,
                nowSeconds,
                newProvenSeconds,
                pauseMicros,
                newUncertaintySeconds,
                retention,
                snapshotIds,
                subranges,
                placement);
    }

    public ReadRequest withSnapshots(SnapshotRetention newRetention, List<SnapshotId> newSnapshotIds) {
        return copyRequest(newRetention, newSnapshotIds, subranges, placement);
    }

    public ReadRequest withSubranges(List<KeyRange> newSubranges) {
        return copyRequest(retention, snapshotIds, newSubranges, placement);
    }

    public ReadRequest withPlacement(@Nullable KeyPlacement newPlacement) {
        return Objects.equals(newPlacement, placement)
                ? this
                : copyRequest(retention, snapshotIds, subranges, newPlacement);
    }

    private ReadRequest copyRequest(
            SnapshotRetention newRetention,
            List<SnapshotId> newSnapshotIds,
            List<KeyRange> newSubranges,
            @Nullable KeyPlacement newPlacement) {
        return new ReadRequest(
                tableId,
                schemaVersion,
                keys,
                isReversed,
                selectors,
                rowLimit,
                maxResultBytes,
                isSerial,
                bucketCount,
                includesStaticOnlyRows,
                nowSeconds,
                provenSeconds,
                suspectedPauseMicros,
                uncertaintySeconds,
                newRetention,
                newSnapshotIds,
                newSubranges,
                newPlacement);
    }

    /** Returns whether the snapshots from which {@code result} was read must be retained. */
    public boolean requiresRetention(ReadResult result) {
        return retention.appliesTo(result, rowLimit);
    }

    /** Returns the read of {@code storedKeys} in one of {@code newBucketCount} buckets. */
    public ReadRequest createBucketRead(KeyRange storedKeys, int newRowLimit, int newBucketCount) {
        ReadRequest read = copyRequest(storedKeys, newRowLimit, newBucketCount, includesStaticOnlyRows, nowSeconds);
        return subranges.isEmpty() || newBucketCount == 1
                ? read
                : read.withSubranges(subranges.stream()
                        .map(subrange -> ViewBuckets.toStoredSubrange(subrange, storedKeys))
                        .toList());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(tableId).writeVarLong(schemaVersion);
        keys.writeTo(writer);
        writer.writeByte((isReversed ? REVERSED_FLAG : 0) | (placement == null ? 0 : PLACEMENT_FLAG));
        writer.writeList(selectors, Selector::writeTo);
        writer.writeVarLong(rowLimit)
                .writeVarLong(maxResultBytes)
                .writeBoolean(isSerial)
                .writeVarLong(bucketCount);
        writer.writeBoolean(includesStaticOnlyRows).writeVarLong(nowSeconds).writeVarLong(suspectedPauseMicros);
        writer.writeVarLong(uncertaintySeconds).writeEnum(retention).writeList(snapshotIds, SnapshotId::writeTo);
        writer.writeList(subranges, KeyRange::writeTo);
        if (placement != null) {
            placement.writeTo(writer);
        }
    }

    public static ReadRequest readFrom(ByteReader reader) {
        int tableId = reader.readVarInt();
        long schemaVersion = reader.readVarLong();
        KeyRange keys = KeyRange.readFrom(reader);
        int flags = reader.readByte();
        return new ReadRequest(
                tableId,
                schemaVersion,
                keys,
                (flags & REVERSED_FLAG) != 0,
                reader.readList(Selector::readFrom),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readVarLong(),
                Long.MAX_VALUE,
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readEnum(RETENTIONS),
                reader.readList(SnapshotId::readFrom),
                reader.readList(KeyRange::readFrom),
                (flags & PLACEMENT_FLAG) == 0 ? null : KeyPlacement.readFrom(reader));
    }

    private ReadRequest copyRequest(int newMaxResultBytes, boolean isNewSerial) {
        return new ReadRequest(
                tableId,
                schemaVersion,
                keys,
                isReversed,
                selectors,
                rowLimit,
                newMaxResultBytes,
                isNewSerial,
                bucketCount,
                includesStaticOnlyRows,
                nowSeconds,
                provenSeconds,
                suspectedPauseMicros,
                uncertaintySeconds,
                retention,
                snapshotIds,
                subranges,
                placement);
    }

    private ReadRequest copyRequest(
            KeyRange newKeys, int newRowLimit, int newBucketCount, boolean hasStaticOnlyRows, long newNowSeconds) {
        return new ReadRequest(
                tableId,
                schemaVersion,
                newKeys,
                isReversed,
                selectors,
                newRowLimit,
                maxResultBytes,
                isSerial,
                newBucketCount,
                hasStaticOnlyRows,
                newNowSeconds,
                provenSeconds,
                suspectedPauseMicros,
                uncertaintySeconds,
                retention,
                snapshotIds,
                subranges,
                placement);
    }
}
