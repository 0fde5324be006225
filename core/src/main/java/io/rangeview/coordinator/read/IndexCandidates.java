package io.rangeview.coordinator.read;

import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of an {@link IndexLookup}: every base row before {@code endKey} that matches starts with one of {@code keyPrefixes},
 * or is in {@code scannedKeys}.
 *
 * @param keyPrefixes the keys of rows, or the prefixes of partitions, in unsigned order
 * @param scannedKeys null, or keys after the last prefix and with its token, all of which are candidates
 */
public record IndexCandidates(
        NavigableSet<byte[]> keyPrefixes,
        byte[] endKey,
        List<String> warnings,
        @Nullable KeyRange scannedKeys) {
    /** Orders the results for the same keys from the one that leaves the most work to the one that leaves the least. */
    static final Comparator<IndexCandidates> SELECTIVITY_ORDER = Comparator.comparing(
                    IndexCandidates::endKey, Arrays::compareUnsigned)
            .thenComparingInt(candidates -> -candidates.keyPrefixes().size());

    IndexCandidates(NavigableSet<byte[]> keyPrefixes, byte[] endKey, List<String> warnings) {
        this(keyPrefixes, endKey, warnings, null);
    }

    /** Returns the candidates for any of several terms. */
    static IndexCandidates computeUnion(List<IndexCandidates> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        byte[] endKey = parts.stream()
                .map(IndexCandidates::endKey)
                .min(Arrays::compareUnsigned)
                .orElseThrow();
        NavigableSet<byte[]> keyPrefixes = new TreeSet<>(Arrays::compareUnsigned);
        parts.forEach(part -> keyPrefixes.addAll(part.keyPrefixes.headSet(endKey)));
        return new IndexCandidates(
                keyPrefixes,
                endKey,
                parts.stream().flatMap(part -> part.warnings.stream()).toList());
    }

    /** Returns the candidates before {@code bound}, and any that {@code bound} lies in. */
    IndexCandidates truncateAt(byte[] bound) {
        byte[] lastPrefix = keyPrefixes.floor(bound);
        byte[] newEndKey = lastPrefix != null && KeyRange.ofPrefix(lastPrefix).contains(bound)
                ? KeyRange.ofPrefix(lastPrefix).end()
                : bound;
        return excludeKeysFrom(newEndKey);
    }

    IndexCandidates excludeKeysFrom(byte[] newEndKey) {
        return new IndexCandidates(new TreeSet<>(keyPrefixes.headSet(newEndKey)), newEndKey, warnings);
    }

    /** Returns the part of {@code keys} in the last candidate's partition if {@code endKey} splits that part, otherwise null. */
    @Nullable
    KeyRange findSplitPartition(KeyRange keys) {
        if (keyPrefixes.isEmpty()) {
            return null;
        }
        byte[] tokenPrefix = Arrays.copyOf(keyPrefixes.getLast(), RowKeys.TOKEN_PREFIX_BYTES);
        KeyRange partitionKeys = KeyRange.ofPrefix(tokenPrefix).intersect(keys);
        return partitionKeys.intersect(keys.withStart(endKey)).isEmpty() ? null : partitionKeys;
    }

    /** Returns these candidates and {@code next}, the result for the keys from {@code endKey} on. */
    IndexCandidates appendCandidates(IndexCandidates next) {
        NavigableSet<byte[]> newPrefixes = new TreeSet<>(keyPrefixes);
        // Another index can give a prefix, such as the partition's, that includes earlier candidates.
        for (byte[] prefix : next.keyPrefixes.headSet(endKey)) {
            newPrefixes.subSet(prefix, KeyRange.ofPrefix(prefix).end()).clear();
        }
        newPrefixes.addAll(next.keyPrefixes);
        return new IndexCandidates(
                newPrefixes,
                next.endKey,
                Stream.concat(warnings.stream(), next.warnings.stream())
                        .distinct()
                        .toList());
    }

    /** Returns these candidates and all keys from {@code endKey} to {@code partitionEnd}, the end of the last candidate's partition. */
    IndexCandidates extendToPartitionEnd(byte[] partitionEnd) {
        return new IndexCandidates(keyPrefixes, partitionEnd, warnings, new KeyRange(endKey, partitionEnd));
    }

    /** Returns, for each token range with candidates, the part of {@code keys} from its first candidate to its last. */
    public List<KeyRange> listKeyRanges(KeyRange keys, RangeLayout layout) {
        Map<Integer, KeyRange> keysByRange = new LinkedHashMap<>();
        for (KeyRange rowKeys : listCandidateKeys(keyPrefixes, keys)) {
            keysByRange.merge(
                    layout.getRange(RowKeys.getToken(rowKeys.start())),
                    rowKeys,
                    (first, last) -> first.withEnd(last.end()));
        }
        return List.copyOf(keysByRange.values());
    }

    /** Returns {@code request} for only the candidates among its keys, which must include one. */
    public ReadRequest restrictRead(ReadRequest request) {
        KeyRange keys = request.keys();
        byte[] firstPrefix = Objects.requireNonNullElse(keyPrefixes.floor(keys.start()), keys.start());
        return request.withSubranges(listCandidateKeys(keyPrefixes.subSet(firstPrefix, keys.end()), keys));
    }

    private List<KeyRange> listCandidateKeys(Collection<byte[]> prefixes, KeyRange keys) {
        return Stream.concat(prefixes.stream().map(KeyRange::ofPrefix), Stream.ofNullable(scannedKeys))
                .map(keys::intersect)
                .filter(rowKeys -> !rowKeys.isEmpty())
                .toList();
    }
}
