package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A compiled {@code WHERE} clause, which yields keys and key ranges once values are bound. */
public final class KeyRestrictions {
    private static final String KEY_COUNT_NAME = "the number of keys that the IN restrictions select";

    private static final List<List<byte[]>> EMPTY_PRODUCT = List.of(List.of());

    private final Table table;
    private final List<Equality> partitionKey;
    private final List<Equality> clusteringPrefix;
    private final Slice clusteringSlice;
    private final Slice tokenSlice;

    KeyRestrictions(
            Table table,
            List<Equality> partitionKey,
            List<Equality> clusteringPrefix,
            Slice clusteringSlice,
            Slice tokenSlice) {
        this.table = table;
        this.partitionKey = partitionKey;
        this.clusteringPrefix = clusteringPrefix;
        this.clusteringSlice = clusteringSlice;
        this.tokenSlice = tokenSlice;
    }

    public boolean hasPartitionKey() {
        return !partitionKey.isEmpty();
    }

    /** Returns the number of clustering columns that {@code =} or {@code IN} restricts. */
    public int getClusteringPrefixLength() {
        int length = 0;
        for (Equality equality : clusteringPrefix) {
            length += equality.columns().size();
        }
        return length;
    }

    /** Returns the variable of each partition key column, or an empty list unless each has exactly one. */
    public List<Integer> getPartitionKeyIndexes() {
        List<Integer> indexes = new ArrayList<>();
        for (Equality equality : partitionKey) {
            if (!equality.isSingleValued()
                    || !(equality.tuples().getFirst().getFirst() instanceof Term.Variable variable)) {
                return List.of();
            }
            indexes.add(variable.index());
        }
        return indexes;
    }

    /** Returns the distinct partition keys, in ascending order of their values. */
    public List<List<byte[]>> evaluatePartitionKeys(Scope scope) {
        List<List<byte[]>> keys = evaluateProduct(partitionKey, scope, 1);
        if (PartitionKeys.hasFields(table)) {
            keys = toCanonicalKeys(keys);
        }
        // A write limits each value of a view's key, as it was written, and not their sum.
        if (partitionKey.size() > 1 && !table.isView()) {
            for (List<byte[]> key : keys) {
                // Each component of a compound key is serialized with a 2-byte length and a terminator.
                long byteCount = getByteCount(key) + 3L * key.size();
                QueryLimits.checkLimit("the partition key's size in bytes", byteCount, QueryLimits.MAX_KEY_BYTES);
            }
        }
        return keys;
    }

    /** Returns the distinct clustering prefixes, each of which applies to {@code partitionCount} partitions. */
    public List<List<byte[]>> evaluateClusteringPrefixes(Scope scope, int partitionCount) {
        return evaluateProduct(clusteringPrefix, scope, partitionCount);
    }

    /** Returns, for each of {@code partitionKeys}, its selected rows as ascending, disjoint, non-empty key ranges. */
    public List<List<KeyRange>> evaluateRowRanges(Scope scope, List<List<byte[]>> partitionKeys) {
        List<List<byte[]>> prefixes = evaluateClusteringPrefixes(scope, partitionKeys.size());
        if (partitionKeys.size() == 1 && prefixes.size() == 1 && clusteringSlice.hasOnlySingleColumnBounds()) {
            byte[] partitionPrefix = RowKeys.encodePartitionPrefix(table, partitionKeys.getFirst());
            KeyRange keys = ClusteringRanges.evaluateSingleRange(
                    table, partitionPrefix, prefixes.getFirst(), clusteringSlice, scope);
            return List.of(keys.isEmpty() ? List.of() : List.of(keys));
        }
        ClusteringRanges clusteringRanges = new ClusteringRanges(table, prefixes, clusteringSlice, scope);
        List<List<KeyRange>> rowRanges = new ArrayList<>(partitionKeys.size());
        for (List<byte[]> key : partitionKeys) {
            rowRanges.add(clusteringRanges.createRowRanges(RowKeys.encodePartitionPrefix(table, key)));
        }
        return rowRanges;
    }

    /** Returns the keys of the table whose tokens satisfy the restrictions of the token. The result may be empty. */
    public KeyRange evaluateTokenRange(Scope scope) {
        KeyRange keys = getTokenKeys(Long.MIN_VALUE, Long.MAX_VALUE);
        Bound lowerBound = tokenSlice.lowerBound();
        if (lowerBound != null) {
            long token = evaluateToken(lowerBound, scope);
            KeyRange tokenKeys = getTokenKeys(token, token);
            keys = keys.withStart(lowerBound.isInclusive() ? tokenKeys.start() : tokenKeys.end());
        }
        Bound upperBound = tokenSlice.upperBound();
        if (upperBound != null) {
            long token = evaluateToken(upperBound, scope);
            // No key has the minimum token. Drivers use it as the end of the ring, as in (x, minimum].
            if (token != Long.MIN_VALUE || upperBound.equals(lowerBound)) {
                KeyRange tokenKeys = getTokenKeys(token, token);
                keys = keys.withEnd(upperBound.isInclusive() ? tokenKeys.end() : tokenKeys.start());
            }
        }
        return keys;
    }

    public boolean hasTokenBounds() {
        return tokenSlice.isBounded();
    }

    private List<List<byte[]>> toCanonicalKeys(List<List<byte[]>> keys) {
        Set<ByteBuffer> serializedKeys = new HashSet<>();
        List<List<byte[]>> canonicalKeys = new ArrayList<>(keys.size());
        long byteCount = 0;
        for (List<byte[]> key : keys) {
            List<byte[]> canonicalKey = PartitionKeys.toCanonicalKey(table, key);
            for (int index = 0; index < key.size(); index++) {
                checkCanonicalValue(table.partitionKey().get(index), canonicalKey.get(index));
            }
            byte[] serializedKey = Tokens.serializePartitionKey(canonicalKey);
            if (serializedKeys.add(ByteBuffer.wrap(serializedKey))) {
                byteCount += serializedKey.length;
                QueryLimits.checkLimit(
                        "the size of the selected keys in bytes", byteCount, QueryLimits.MAX_TOTAL_KEY_BYTES);
                canonicalKeys.add(canonicalKey);
            }
        }
        return canonicalKeys;
    }

    private void checkCanonicalValue(Column column, byte[] value) {
        if (table.isView()) {
            return;
        }
        KeyTerms.checkLength(value, column);
        if (!table.hasCurrentFormat() && PartitionKeys.hasTrailingNullField(column.type(), value)) {
            throw QueryException.createUndefined("the value of partition key " + column.name()
                    + " ends in a null field,"
                    + " and release 0.1.0 may have stored it in " + table.getQualifiedName() + " under several tokens."
                    + " If this persists after the upgrade's scan of the table, export it, TRUNCATE it and import it,"
                    + " both with --keep-writetime");
        }
    }

    private KeyRange getTokenKeys(long firstToken, long lastToken) {
        return RowKeys.getTokenKeyRange(table.id(), firstToken, lastToken);
    }

    private static long evaluateToken(Bound bound, Scope scope) {
        return bound.terms().getFirst().evaluateInteger(scope, "the token");
    }

    private static List<List<byte[]>> evaluateProduct(List<Equality> equalities, Scope scope, int repetitionCount) {
        if (equalities.isEmpty()) {
            return EMPTY_PRODUCT;
        }
        List<List<byte[]>> keys = List.of(new ArrayList<>(equalities.size()));
        for (int index = 0; index < equalities.size(); index++) {
            Equality equality = equalities.get(index);
            if (equality.isSingleValued() && keys.size() == 1) {
                KeyTerms.appendValues(equality.tuples().getFirst(), equality.columns(), scope, keys.getFirst());
                continue;
            }
            List<List<byte[]>> suffixes = equality.evaluateTuples(scope);
            long keyCount = (long) Math.max(repetitionCount, 1) * keys.size() * suffixes.size();
            QueryLimits.checkLimit(KEY_COUNT_NAME, keyCount, QueryLimits.MAX_KEY_COMBINATIONS);
            keys = appendSuffixes(keys, suffixes);
        }
        return keys;
    }

    private static List<List<byte[]>> appendSuffixes(List<List<byte[]>> prefixes, List<List<byte[]>> suffixes) {
        List<List<byte[]>> keys = new ArrayList<>(prefixes.size() * suffixes.size());
        for (List<byte[]> prefix : prefixes) {
            for (List<byte[]> suffix : suffixes) {
                List<byte[]> key = new ArrayList<>(prefix);
                key.addAll(suffix);
                keys.add(key);
            }
        }
        return keys;
    }

    private static long getByteCount(List<byte[]> values) {
        long byteCount = 0;
        for (byte[] value : values) {
            byteCount += value.length;
        }
        return byteCount;
    }
}
