package io.rangeview.request;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys of a cut of a view.
 *
 * @param keyRanges ascending and disjoint. Each consists of whole tokens
 */
public record CutKeys(List<KeyRange> keyRanges) {
    /** Above this count of tokens, a cut has their whole view ranges. */
    private static final int MAX_TOKEN_COUNT = 256;

    /** Returns keys that include those at which {@code view} stores {@code plainKeyRanges}: parts of partitions, or adjacent ranges of tokens. */
    public static CutKeys fromPlainKeys(Table view, List<KeyRange> plainKeyRanges, RangeLayout layout) {
        ViewBuckets buckets = ViewBuckets.findBuckets(view);
        if (plainKeyRanges.getFirst().start().length == RowKeys.TOKEN_PREFIX_BYTES) {
            return new CutKeys(List.of(
                    buckets == null
                            ? plainKeyRanges
                                    .getFirst()
                                    .withEnd(plainKeyRanges.getLast().end())
                            : RowKeys.getTokenKeyRange(view.id(), Long.MIN_VALUE, Long.MAX_VALUE)));
        }
        SortedSet<Long> tokens = new TreeSet<>();
        BitSet viewRanges = new BitSet();
        for (KeyRange keys : plainKeyRanges) {
            for (long token : listStoredTokens(buckets, keys.start())) {
                viewRanges.set(layout.getRange(token));
                if (tokens.size() <= MAX_TOKEN_COUNT) {
                    tokens.add(token);
                }
            }
        }
        return new CutKeys(
                tokens.size() > MAX_TOKEN_COUNT
                        ? viewRanges.stream()
                                .mapToObj(range -> RowKeys.getKeyRange(view.id(), layout, range))
                                .toList()
                        : tokens.stream()
                                .map(token -> RowKeys.getTokenKeyRange(view.id(), token, token))
                                .toList());
    }

    /** Returns the token under which each bucket stores {@code plainKey}, or its own token if {@code buckets} is null. */
    public static List<Long> listStoredTokens(@Nullable ViewBuckets buckets, byte[] plainKey) {
        return buckets == null
                ? List.of(RowKeys.getToken(plainKey))
                : IntStream.range(0, buckets.getBucketCount())
                        .mapToObj(bucket -> RowKeys.getToken(buckets.toStoredKey(plainKey, bucket)))
                        .toList();
    }

    public BitSet computeViewRanges(RangeLayout layout) {
        BitSet viewRanges = new BitSet();
        keyRanges.forEach(keys -> streamViewRanges(keys, layout).forEach(viewRanges::set));
        return viewRanges;
    }

    /** Returns the keys in {@code viewRanges}, divided at their boundaries. */
    public List<KeyRange> listKeysIn(BitSet viewRanges, RangeLayout layout) {
        return keyRanges.stream()
                .flatMap(keys -> streamViewRanges(keys, layout)
                        .filter(viewRanges::get)
                        .mapToObj(range ->
                                keys.intersect(RowKeys.getKeyRange(RowKeys.getTableId(keys.start()), layout, range))))
                .toList();
    }

    public boolean containsKey(byte[] key) {
        int index = Collections.binarySearch(
                keyRanges, new KeyRange(key, key), Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        return index >= 0 || (index < -1 && keyRanges.get(-index - 2).contains(key));
    }

    /** The end of a table counts as the lowest token, so the subtraction wraps around. */
    private static IntStream streamViewRanges(KeyRange keys, RangeLayout layout) {
        return IntStream.rangeClosed(
                layout.getRange(RowKeys.getToken(keys.start())), layout.getRange(RowKeys.getToken(keys.end()) - 1));
    }
}
