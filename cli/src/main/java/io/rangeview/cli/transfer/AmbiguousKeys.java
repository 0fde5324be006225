package io.rangeview.cli.transfer;

import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The mismatched keys of a table whose key has {@linkplain ValueNormalizer several encodings}. Cassandra finds a row only by the
 * encoding that it has stored, so a lookup of Rangeview's encoding does not prove that the source lacks the row. Only a scan of the
 * source finds all the rows that have one key in Rangeview.
 *
 * <p>Only calls of {@link #addSourceKey} may be concurrent.
 */
final class AmbiguousKeys {
    private static final long MAX_BYTE_COUNT = 32 << 20;
    private static final int BYTES_PER_COMPONENT = 400;

    private final List<ValueNormalizer> normalizers;
    private final int partitionKeySize;
    private final Map<List<ByteBuffer>, Mismatch> mismatchesByNormalizedKey = new HashMap<>();
    private long byteCount;

    /** {@code sourceKeys} are the encodings of {@code key} that the source has. */
    record Mismatch(List<ByteBuffer> key, Set<List<ByteBuffer>> sourceKeys) {
        /** Returns the encoding by which both clusters find the row, if the source has at most one. */
        List<ByteBuffer> getLookupKey() {
            return sourceKeys.stream().findFirst().orElse(key);
        }
    }

    AmbiguousKeys(TableLayout table) {
        this.normalizers = table.getPrimaryKey().stream()
                .map(column -> new ValueNormalizer(column.type()))
                .toList();
        this.partitionKeySize = table.listColumns(ColumnKind.PARTITION_KEY).size();
    }

    /** Returns whether the first {@code componentCount} columns of the primary key have several encodings. */
    boolean isAmbiguous(int componentCount) {
        return normalizers.stream().limit(componentCount).anyMatch(ValueNormalizer::hasSeveralEncodings);
    }

    /** Returns whether the encodings of a key have different tokens. */
    boolean spansPartitions() {
        return isAmbiguous(partitionKeySize);
    }

    void addMismatch(List<ByteBuffer> key) {
        mismatchesByNormalizedKey.putIfAbsent(normalizeKey(key), new Mismatch(key, new CopyOnWriteArraySet<>()));
        // Memory holds the key, its normalization and the source's encoding.
        byteCount += key.stream()
                .mapToLong(value -> BYTES_PER_COMPONENT + 3L * value.remaining())
                .sum();
    }

    boolean isFull() {
        return byteCount >= MAX_BYTE_COUNT;
    }

    Set<List<ByteBuffer>> listPartitionKeys() {
        return mismatchesByNormalizedKey.keySet().stream()
                .map(key -> key.subList(0, partitionKeySize))
                .collect(Collectors.toSet());
    }

    void addSourceKey(List<ByteBuffer> key) {
        Mismatch mismatch = mismatchesByNormalizedKey.get(normalizeKey(key));
        if (mismatch != null) {
            mismatch.sourceKeys().add(key);
        }
    }

    Collection<Mismatch> getMismatches() {
        return mismatchesByNormalizedKey.values();
    }

    void clearMismatches() {
        mismatchesByNormalizedKey.clear();
        byteCount = 0;
    }

    private List<ByteBuffer> normalizeKey(List<ByteBuffer> key) {
        return IntStream.range(0, key.size())
                .mapToObj(index -> normalizers.get(index).normalizeValue(key.get(index)))
                .toList();
    }
}
