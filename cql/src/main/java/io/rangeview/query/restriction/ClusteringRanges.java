package io.rangeview.query.restriction;

import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.term.Scope;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that clustering restrictions select, for one execution.
 *
 * <p>A multi-column bound compares values in ascending order, while each column has its own storage order, so the rows
 * that satisfy it need not be contiguous. {@code (a, b) > (1, 2)} is therefore split into {@code a > 1} and
 * {@code a = 1 AND b > 2}, which are one key range each. A slice is the intersection of its two bounds' ranges.
 */
final class ClusteringRanges {
    private static final byte[] NO_PARTITION_PREFIX = {};
    private static final Comparator<KeyRange> START_ORDER =
            Comparator.comparing(KeyRange::start, Arrays::compareUnsigned);

    private final Table table;

    /** Ascending and disjoint; the keys lack their partition prefix. */
    private final List<KeyRange> relativeRanges;

    private long encodedByteCount;

    ClusteringRanges(Table table, List<List<byte[]>> prefixes, Slice slice, Scope scope) {
        this.table = table;
        List<byte[]> lowerValues = evaluateBound(slice.lowerBound(), scope);
        List<byte[]> upperValues = evaluateBound(slice.upperBound(), scope);
        List<KeyRange> ranges = new ArrayList<>();
        for (List<byte[]> prefix : prefixes) {
            // A lower bound is above null.
            List<KeyRange> lowerRanges = slice.lowerBound() == null
                    ? List.of(excludeNulls(getPrefixKeys(prefix), slice))
                    : getBoundRanges(prefix, slice.lowerBound(), lowerValues, true);
            List<KeyRange> upperRanges =
                    slice.isBounded() ? getBoundRanges(prefix, slice.upperBound(), upperValues, false) : lowerRanges;
            addIntersections(lowerRanges, upperRanges, ranges);
        }
        this.relativeRanges = mergeAdjacent(ranges);
    }

    /** Returns the ranges within the partition that has {@code partitionPrefix}. */
    List<KeyRange> createRowRanges(byte[] partitionPrefix) {
        addEncodedBytes(partitionPrefix.length);
        List<KeyRange> ranges = new ArrayList<>(relativeRanges.size());
        for (KeyRange range : relativeRanges) {
            ranges.add(new KeyRange(joinKey(partitionPrefix, range.start()), joinKey(partitionPrefix, range.end())));
        }
        return ranges;
    }

    /** Returns the rows of the usual page read, one prefix and bounds on one column, without building lists of ranges. */
    static KeyRange evaluateSingleRange(
            Table table, byte[] partitionPrefix, List<byte[]> prefix, Slice slice, Scope scope) {
        byte[] prefixKey = RowKeys.encodeRowKey(table, partitionPrefix, prefix);
        if (prefix.size() == table.clusteringKey().size()) {
            return mayHaveKeySuffix(table) ? KeyRange.ofPrefix(prefixKey) : KeyRange.ofKey(prefixKey);
        }
        KeyRange keys = excludeNulls(KeyRange.ofPrefix(prefixKey), slice);
        for (int side = 0; side < 2; side++) {
            boolean isLowerBound = side == 0;
            Bound bound = isLowerBound ? slice.lowerBound() : slice.upperBound();
            if (bound != null) {
                List<byte[]> clustering = new ArrayList<>(prefix);
                KeyTerms.appendValues(bound.terms(), bound.columns(), scope, clustering);
                KeyRange equalKeys = KeyRange.ofPrefix(RowKeys.encodeRowKey(table, partitionPrefix, clustering));
                keys = applyBound(keys, equalKeys, bound.columns().getFirst(), isLowerBound, bound.isInclusive());
            }
        }
        return keys;
    }

    /** Returns those of {@code prefixKeys}, the rows of one clustering prefix, that have a value in the column which {@code slice} requires. */
    private static KeyRange excludeNulls(KeyRange prefixKeys, Slice slice) {
        Column column = slice.nonNullColumn();
        if (column == null) {
            return prefixKeys;
        }
        ByteWriter nullPrefix = new ByteWriter().writeRaw(prefixKeys.start());
        column.writeComparable(RowKeys.getNullValue(), nullPrefix);
        return applyBound(prefixKeys, KeyRange.ofPrefix(nullPrefix.toByteArray()), column, true, false);
    }

    /** Moves one end of {@code keys} to an end of {@code equalKeys}, the rows whose {@code column} equals the bound. */
    private static KeyRange applyBound(
            KeyRange keys, KeyRange equalKeys, Column column, boolean isLowerBound, boolean isInclusive) {
        return isLowerBound != column.isDescending()
                ? keys.withStart(isInclusive ? equalKeys.start() : equalKeys.end())
                : keys.withEnd(isInclusive ? equalKeys.end() : equalKeys.start());
    }

    private static List<byte[]> evaluateBound(@Nullable Bound bound, Scope scope) {
        return bound == null ? List.of() : KeyTerms.evaluateTuple(bound.terms(), bound.columns(), scope);
    }

    private List<KeyRange> getBoundRanges(
            List<byte[]> prefix, @Nullable Bound bound, List<byte[]> values, boolean isLowerBound) {
        KeyRange parentKeys = getPrefixKeys(prefix);
        if (bound == null) {
            return List.of(parentKeys);
        }
        List<KeyRange> ranges = new ArrayList<>(values.size());
        List<byte[]> clustering = new ArrayList<>(prefix);
        for (int index = 0; index < values.size(); index++) {
            clustering.add(values.get(index));
            KeyRange equalKeys = getPrefixKeys(clustering);
            boolean isInclusive = bound.isInclusive() && index == values.size() - 1;
            ranges.add(applyBound(parentKeys, equalKeys, bound.columns().get(index), isLowerBound, isInclusive));
            parentKeys = equalKeys;
        }
        return ranges;
    }

    private KeyRange getPrefixKeys(List<byte[]> clustering) {
        byte[] prefix = RowKeys.encodeRowKey(table, NO_PARTITION_PREFIX, clustering);
        addEncodedBytes(prefix.length);
        return KeyRange.ofPrefix(prefix);
    }

    private static void addIntersections(List<KeyRange> leftRanges, List<KeyRange> rightRanges, List<KeyRange> result) {
        for (KeyRange left : leftRanges) {
            for (KeyRange right : rightRanges) {
                KeyRange intersection = left.intersect(right);
                if (!intersection.isEmpty()) {
                    result.add(intersection);
                }
            }
        }
    }

    private static List<KeyRange> mergeAdjacent(List<KeyRange> disjointRanges) {
        disjointRanges.sort(START_ORDER);
        List<KeyRange> mergedRanges = new ArrayList<>(disjointRanges.size());
        for (KeyRange range : disjointRanges) {
            if (!mergedRanges.isEmpty() && Arrays.equals(mergedRanges.getLast().end(), range.start())) {
                mergedRanges.add(mergedRanges.removeLast().withEnd(range.end()));
            } else {
                mergedRanges.add(range);
            }
        }
        return mergedRanges;
    }

    private byte[] joinKey(byte[] partitionPrefix, byte[] relativeKey) {
        addEncodedBytes(partitionPrefix.length + relativeKey.length);
        byte[] key = Arrays.copyOf(partitionPrefix, partitionPrefix.length + relativeKey.length);
        System.arraycopy(relativeKey, 0, key, partitionPrefix.length, relativeKey.length);
        return key;
    }

    private void addEncodedBytes(int byteCount) {
        encodedByteCount += byteCount;
        QueryLimits.checkLimit(
                "the size of the selected keys in bytes", encodedByteCount, QueryLimits.MAX_TOTAL_KEY_BYTES);
    }

    /** Returns whether a stored key may continue after its last clustering value, as in a partial row or by {@link ViewFunction#needsKeySuffix}. */
    private static boolean mayHaveKeySuffix(Table table) {
        return table.isView()
                && (table.isAggregateView()
                        || table.getPrimaryKey().stream()
                                .anyMatch(column -> column.type().hasEquivalentValues()));
    }
}
