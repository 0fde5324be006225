package io.rangeview.schema;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys of a view that spreads each partition over several buckets. Immutable.
 *
 * <p>Requests and results use <em>plain</em> keys, those of {@link RowKeys}. A stored key has a bucket token in the
 * position of the token, so that feeds, rebuilds and scrubs find a row's range as they do for any other view:
 *
 * <pre>
 * stored key     table id (4 bytes), bucket token with the sign bit inverted (8), the plain key after its table id
 * bucket token   bucket * width + (token * width / 2^64 + rotation(bucket)) mod width; all unsigned
 * width          2^64 / bucket count
 * </pre>
 *
 * Each bucket is a scaled copy of the token space in its own part of the ring. It keeps the order of the plain keys,
 * except at the one token where it wraps around. Without the rotation, a partition's buckets would be a constant number
 * of ranges apart, and a periodic range map would put them all on the same nodes.
 */
public final class ViewBuckets {
    private static final Hasher64 XXH3 = Hashing.xxh3_64();
    private static final long ROTATION_MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** Rotations are multiples of 1/256 of a bucket, so they add few boundaries at which a scan must stop. */
    private static final long ROTATION_MASK = 0xFFL << 56;

    private static final int TABLE_ID_BYTES = Integer.BYTES;
    private static final int BUCKET_TOKEN_BYTES = Long.BYTES;

    private final int bucketCount;
    private final long width;

    public ViewBuckets(int bucketCount) {
        if (bucketCount < 2) {
            throw new IllegalArgumentException("bucketCount must be at least 2, got " + bucketCount);
        }
        this.bucketCount = bucketCount;
        this.width = Long.divideUnsigned(-bucketCount, bucketCount) + 1;
    }

    /** Returns the buckets of {@code table}, or null unless it is a view with more than one. */
    public static @Nullable ViewBuckets findBuckets(Table table) {
        ViewDefinition view = table.view();
        return view == null || view.bucketCount() == 1 ? null : new ViewBuckets(view.bucketCount());
    }

    public int getBucketCount() {
        return bucketCount;
    }

    /** Returns the bucket of the view rows of the base row at {@code baseKey}. */
    public int computeBucket(byte[] baseKey) {
        long hash = XXH3.hashBytesToLong(baseKey, TABLE_ID_BYTES, baseKey.length - TABLE_ID_BYTES);
        return (int) Math.unsignedMultiplyHigh(hash, bucketCount);
    }

    public byte[] toStoredKey(byte[] plainKey, int bucket) {
        return new ByteWriter(plainKey.length + BUCKET_TOKEN_BYTES)
                .writeRaw(plainKey, 0, TABLE_ID_BYTES)
                .writeLong(bucket * width + computeRotatedOffset(RowKeys.getToken(plainKey), bucket))
                .writeRaw(plainKey, TABLE_ID_BYTES, plainKey.length - TABLE_ID_BYTES)
                .toByteArray();
    }

    public static byte[] toPlainKey(byte[] storedKey) {
        byte[] plainKey = Arrays.copyOfRange(storedKey, BUCKET_TOKEN_BYTES, storedKey.length);
        System.arraycopy(storedKey, 0, plainKey, 0, TABLE_ID_BYTES);
        return plainKey;
    }

    /**
     * Returns the longest first part of {@code plainKeys} that each bucket stores in order and within one range. Their
     * start must have a whole token.
     */
    public KeyRange limitToOneRange(KeyRange plainKeys, RangeLayout layout) {
        long firstToken = RowKeys.getToken(plainKeys.start());
        if (!isEndOfTable(plainKeys) && RowKeys.getToken(plainKeys.end()) == firstToken) {
            return plainKeys;
        }
        long firstOffset = scaleToken(firstToken);
        long offsetCount = width - 1 - firstOffset;
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            long rotatedOffset = computeRotatedOffset(firstToken, bucket);
            long bucketToken = (bucket * width + rotatedOffset) ^ Long.MIN_VALUE;
            long countInRange = layout.getLastToken(layout.getRange(bucketToken)) - bucketToken;
            offsetCount = Math.min(offsetCount, width - 1 - rotatedOffset);
            offsetCount = Long.compareUnsigned(countInRange, offsetCount) < 0 ? countInRange : offsetCount;
        }
        int tableId = RowKeys.getTableId(plainKeys.start());
        return plainKeys.intersect(
                RowKeys.getTokenKeyRange(tableId, firstToken, findLastToken(firstOffset + offsetCount))
                        .withStart(plainKeys.start()));
    }

    /** Returns where {@code bucket} stores {@code plainKeys}, which must be a result of {@link #limitToOneRange}. */
    public KeyRange toStoredKeys(KeyRange plainKeys, int bucket) {
        byte[] start = toStoredKey(plainKeys.start(), bucket);
        int tableId = RowKeys.getTableId(start);
        long endToken = isEndOfTable(plainKeys) ? Long.MIN_VALUE : RowKeys.getToken(plainKeys.end());
        byte[] endTokenPrefix =
                RowKeys.getTokenKeyRange(tableId, endToken, endToken).start();
        if (!isEndOfTable(plainKeys) && Arrays.compareUnsigned(plainKeys.end(), endTokenPrefix) > 0) {
            return new KeyRange(start, toStoredKey(plainKeys.end(), bucket));
        }
        // The end is the start of a token that the bucket may store elsewhere.
        byte[] lastTokenPrefix =
                RowKeys.getTokenKeyRange(tableId, endToken - 1, endToken - 1).start();
        return new KeyRange(
                start, KeyRange.ofPrefix(toStoredKey(lastTokenPrefix, bucket)).end());
    }

    /** Returns where {@code plainKeys} are stored, given the {@code storedKeys} of a key range of one token that includes them. */
    public static KeyRange toStoredSubrange(KeyRange plainKeys, KeyRange storedKeys) {
        UnaryOperator<byte[]> converter = plainKey -> new ByteWriter()
                .writeRaw(storedKeys.start(), 0, TABLE_ID_BYTES + BUCKET_TOKEN_BYTES)
                .writeRaw(plainKey, TABLE_ID_BYTES, plainKey.length - TABLE_ID_BYTES)
                .toByteArray();
        return new KeyRange(converter.apply(plainKeys.start()), converter.apply(plainKeys.end()));
    }

    private static boolean isEndOfTable(KeyRange keys) {
        return RowKeys.getTableId(keys.end()) != RowKeys.getTableId(keys.start());
    }

    private long scaleToken(long token) {
        return Math.unsignedMultiplyHigh(token ^ Long.MIN_VALUE, width);
    }

    private long computeRotatedOffset(long token, int bucket) {
        long rotation = Math.unsignedMultiplyHigh((bucket * ROTATION_MULTIPLIER) & ROTATION_MASK, width);
        return Long.remainderUnsigned(scaleToken(token) + rotation, width);
    }

    /** Returns the highest token that {@link #scaleToken} maps to {@code offset}. */
    private long findLastToken(long offset) {
        BigInteger unsignedWidth = BigInteger.valueOf(width - 1).add(BigInteger.ONE);
        BigInteger product = BigInteger.valueOf(offset).add(BigInteger.ONE).shiftLeft(Long.SIZE);
        return product.subtract(BigInteger.ONE).divide(unsignedWidth).longValue() ^ Long.MIN_VALUE;
    }
}
