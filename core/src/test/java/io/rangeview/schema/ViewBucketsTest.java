package io.rangeview.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ViewBucketsTest {
    private static final int TABLE_ID = 7;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "{0} buckets in {1} ranges")
    @CsvSource({"2, 1", "2, 64", "3, 2", "3, 512", "7, 16", "16, 4", "63, 128", "64, 1024"})
    void storesEachPartOfAScanInOrderAndWithinOneRangePerBucket(int bucketCount, int rangeCount) {
        ViewBuckets buckets = new ViewBuckets(bucketCount);
        RangeLayout layout = new RangeLayout(rangeCount);
        KeyRange remainingKeys = RowKeys.getTokenKeyRange(TABLE_ID, Long.MIN_VALUE, Long.MAX_VALUE);
        int partCount = 0;
        while (!remainingKeys.isEmpty()) {
            KeyRange part = buckets.limitToOneRange(remainingKeys, layout);
            assertThat(part.start()).isEqualTo(remainingKeys.start());
            assertThat(part.isEmpty()).isFalse();
            checkPart(buckets, layout, part);
            remainingKeys = remainingKeys.withStart(part.end());
            partCount++;
        }
        assertThat(partCount).isLessThanOrEqualTo(rangeCount + 2 * bucketCount + 1);
    }

    @Test
    void keepsThePartitionsOfTheExtremeTokensWhole() {
        ViewBuckets buckets = new ViewBuckets(2);
        RangeLayout layout = new RangeLayout(8);
        for (long token : List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE)) {
            KeyRange partition = KeyRange.ofPrefix(encodeKey(token));
            assertThat(buckets.limitToOneRange(partition, layout)).isEqualTo(partition);
            checkPart(buckets, layout, partition);
        }
    }

    @Test
    void spreadsAPartitionOverDistinctRangesThatAreNotEquallySpaced() {
        ViewBuckets buckets = new ViewBuckets(16);
        RangeLayout layout = new RangeLayout(1024);
        byte[] key = encodeKey(random.nextLong());
        int[] ranges = IntStream.range(0, 16)
                .map(bucket -> layout.getRange(RowKeys.getToken(buckets.toStoredKey(key, bucket))))
                .toArray();

        assertThat(ranges).doesNotHaveDuplicates();
        assertThat(Arrays.stream(ranges).map(range -> range % 16).distinct().count())
                .isGreaterThanOrEqualTo(8);
    }

    /** Checks keys at both ends of {@code part}, on either side, and at random tokens. */
    private void checkPart(ViewBuckets buckets, RangeLayout layout, KeyRange part) {
        List<byte[]> keys = new ArrayList<>();
        for (int distance = -3; distance <= 3; distance++) {
            keys.add(encodeKey(RowKeys.getToken(part.start()) + distance));
            keys.add(encodeKey(RowKeys.getToken(part.end()) + distance));
            keys.add(encodeKey(random.nextLong()));
        }
        keys.sort(Arrays::compareUnsigned);
        for (int bucket = 0; bucket < buckets.getBucketCount(); bucket++) {
            KeyRange storedKeys = buckets.toStoredKeys(part, bucket);
            KeyRange rangeKeys =
                    RowKeys.getKeyRange(TABLE_ID, layout, layout.getRange(RowKeys.getToken(storedKeys.start())));
            assertThat(storedKeys.intersect(rangeKeys)).isEqualTo(storedKeys);
            byte[] previousKey = storedKeys.start();
            for (byte[] key : keys) {
                byte[] storedKey = buckets.toStoredKey(key, bucket);
                byte[] keyInNextBucket = buckets.toStoredKey(key, (bucket + 1) % buckets.getBucketCount());
                boolean isCorrect = Arrays.equals(ViewBuckets.toPlainKey(storedKey), key)
                        && storedKeys.contains(storedKey) == part.contains(key)
                        && !storedKeys.contains(keyInNextBucket)
                        && (!part.contains(key) || Arrays.compareUnsigned(previousKey, storedKey) <= 0);
                if (!isCorrect) {
                    throw new AssertionError(
                            "bucket " + bucket + " misplaces token " + RowKeys.getToken(key) + " for " + part);
                }
                previousKey = part.contains(key) ? storedKey : previousKey;
            }
        }
    }

    private static byte[] encodeKey(long token) {
        return new ByteWriter()
                .writeInt(TABLE_ID)
                .writeLong(token ^ Long.MIN_VALUE)
                .writeBytes(new byte[] {1})
                .toByteArray();
    }
}
