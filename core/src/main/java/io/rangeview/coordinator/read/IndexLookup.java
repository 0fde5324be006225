package io.rangeview.coordinator.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the base rows that may satisfy some restrictions, each of which has an index. It reads all those indexes at once, and
 * takes the most selective answer. The caller reads the candidates from the base table, and tests them. Immutable.
 *
 * <p>The reads are serial, so the candidates include each row that matched when the lookup began and has not changed since (invariant I19).
 */
public final class IndexLookup {
    private static final List<ReadRequest.Selector> SELECTORS =
            List.of(new ReadRequest.Selector(IndexKeys.BASE_KEY_COLUMN_ID, false));

    private final Table baseTable;
    private final long schemaVersion;
    private final List<Restriction> restrictions;
    private final Function<ReadRequest, CompletableFuture<ReadResult>> reader;

    /** Requires a row to have a term of {@code index} with one of {@code termHashes}, of which there is at least one. Several require a primary key column. */
    public record Restriction(Table index, List<Long> termHashes) {}

    public IndexLookup(
            Table baseTable,
            long schemaVersion,
            List<Restriction> restrictions,
            Function<ReadRequest, CompletableFuture<ReadResult>> reader) {
        this.baseTable = baseTable;
        this.schemaVersion = schemaVersion;
        this.restrictions = restrictions;
        this.reader = reader;
    }

    /** Reads about {@code entryLimit} entries of each index, from the start of the non-empty {@code baseKeys}. The result splits no partition. */
    public CompletableFuture<IndexCandidates> findCandidates(KeyRange baseKeys, int entryLimit) {
        return findCandidates(baseKeys, entryLimit, entryLimit);
    }

    /** Like {@link #findCandidates(KeyRange, int)}, but reads up to {@code partitionEntryLimit} entries to complete the first partition. */
    public CompletableFuture<IndexCandidates> findCandidates(
            KeyRange baseKeys, int entryLimit, int partitionEntryLimit) {
        return readIndexes(baseKeys, entryLimit)
                .thenCompose(candidates -> completePartition(candidates, baseKeys, partitionEntryLimit));
    }

    /**
     * One snapshot must serve each partition. So a split partition is left to the next batch, or, if it is the first, its lookup continues.
     * Near {@code entryLimit}, all its remaining rows become candidates.
     */
    private CompletableFuture<IndexCandidates> completePartition(
            IndexCandidates candidates, KeyRange baseKeys, int entryLimit) {
        KeyRange partitionKeys = candidates.findSplitPartition(baseKeys);
        if (partitionKeys == null) {
            return CompletableFuture.completedFuture(candidates);
        }
        if (RowKeys.getToken(candidates.keyPrefixes().getFirst()) != RowKeys.getToken(partitionKeys.start())) {
            return CompletableFuture.completedFuture(candidates.excludeKeysFrom(partitionKeys.start()));
        }
        int candidateCount = candidates.keyPrefixes().size();
        if (candidateCount > entryLimit / 2) {
            return CompletableFuture.completedFuture(candidates.extendToPartitionEnd(partitionKeys.end()));
        }
        return readIndexes(partitionKeys.withStart(candidates.endKey()), entryLimit - candidateCount)
                .thenCompose(next -> Arrays.compareUnsigned(next.endKey(), candidates.endKey()) > 0
                        ? completePartition(candidates.appendCandidates(next), baseKeys, entryLimit)
                        : CompletableFuture.completedFuture(candidates.extendToPartitionEnd(partitionKeys.end())));
    }

    private CompletableFuture<IndexCandidates> readIndexes(KeyRange baseKeys, int entryLimit) {
        return collectResults(restrictions.stream()
                        .map(restriction -> readIndex(restriction, baseKeys, entryLimit))
                        .toList())
                .thenApply(results -> Collections.max(results, IndexCandidates.SELECTIVITY_ORDER));
    }

    private CompletableFuture<IndexCandidates> readIndex(Restriction restriction, KeyRange baseKeys, int entryLimit) {
        int termEntryLimit = Math.ceilDiv(entryLimit, restriction.termHashes().size());
        return collectResults(restriction.termHashes().stream()
                        .map(termHash -> readEntries(restriction.index(), termHash, baseKeys, termEntryLimit))
                        .toList())
                .thenApply(IndexCandidates::computeUnion);
    }

    private CompletableFuture<IndexCandidates> readEntries(
            Table index, long termHash, KeyRange baseKeys, int entryLimit) {
        Column column = index.getIndex().getColumn(baseTable);
        // The entry of a static value precedes the rows that it stands for.
        List<KeyRange> entryKeys = new IndexKeys(index)
                .listEntryKeys(
                        termHash,
                        column.isStatic()
                                ? baseKeys.withStart(RowKeys.findPartitionStart(baseKeys.start()))
                                : baseKeys);
        ReadRequest request = new ReadRequest(
                index.id(),
                schemaVersion,
                entryKeys.getFirst().withEnd(entryKeys.getLast().end()),
                false,
                SELECTORS,
                entryLimit,
                !index.getIndex().allowsStaleLookups());
        return reader.apply(entryKeys.size() == 1 ? request : request.withSubranges(entryKeys))
                .thenCompose(result -> {
                    IndexCandidates candidates =
                            new IndexCandidates(decodePrefixes(result, column), baseKeys.end(), result.warnings());
                    KeyRange remainingEntries = result.remainingKeys();
                    if (remainingEntries == null) {
                        return CompletableFuture.completedFuture(candidates);
                    }
                    if (entryKeys.getLast().contains(remainingEntries.start())) {
                        // The entry of a partition or of a truncated key can precede the first key.
                        KeyRange remainingKeys = baseKeys.intersect(
                                baseKeys.withStart(IndexKeys.decodeBound(baseTable.id(), remainingEntries.start())));
                        return CompletableFuture.completedFuture(candidates.truncateAt(remainingKeys.start()));
                    }
                    // The result has only overflow entries. The keys of half of them leave room for the term's own.
                    NavigableSet<byte[]> prefixes = candidates.keyPrefixes();
                    if (prefixes.isEmpty()) {
                        // A rebuild has hidden them all, and they have exhausted the replica's scan limit.
                        KeyRange hiddenKeys = entryKeys.getFirst().contains(remainingEntries.start())
                                ? baseKeys.withEnd(IndexKeys.decodeBound(baseTable.id(), remainingEntries.start()))
                                : baseKeys;
                        KeyRange firstTokens = baseKeys.intersect(bisectTokens(hiddenKeys));
                        return RowKeys.getToken(hiddenKeys.start()) == getLastToken(hiddenKeys)
                                ? CompletableFuture.completedFuture(selectAllRows(firstTokens, result.warnings()))
                                : readEntries(index, termHash, firstTokens, entryLimit);
                    }
                    KeyRange firstHalf = baseKeys.withEnd(prefixes.stream()
                            .skip(prefixes.size() / 2)
                            .findFirst()
                            .orElse(baseKeys.start()));
                    return firstHalf.isEmpty()
                            ? CompletableFuture.completedFuture(candidates.truncateAt(baseKeys.start()))
                            : readEntries(index, termHash, firstHalf, entryLimit);
                });
    }

    /** Returns the keys of the first half of the tokens of {@code keys}. */
    private KeyRange bisectTokens(KeyRange keys) {
        long firstToken = RowKeys.getToken(keys.start());
        return RowKeys.getTokenKeyRange(
                baseTable.id(), firstToken, firstToken + ((getLastToken(keys) - firstToken) >>> 1));
    }

    /** The end of a table counts as the lowest token, so the subtraction wraps around. */
    private static long getLastToken(KeyRange keys) {
        return RowKeys.getToken(keys.end()) - (keys.end().length > RowKeys.TOKEN_PREFIX_BYTES ? 0 : 1);
    }

    /** Makes candidates of all {@code keys}, which have one token. */
    private static IndexCandidates selectAllRows(KeyRange keys, List<String> warnings) {
        NavigableSet<byte[]> prefixes = new TreeSet<>(Arrays::compareUnsigned);
        prefixes.add(Arrays.copyOf(keys.start(), RowKeys.TOKEN_PREFIX_BYTES));
        return new IndexCandidates(prefixes, keys.end(), warnings);
    }

    private NavigableSet<byte[]> decodePrefixes(ReadResult result, Column column) {
        boolean selectsPartitions = column.isStatic() || column.kind() == ColumnKind.PARTITION_KEY;
        NavigableSet<byte[]> keyPrefixes = new TreeSet<>(Arrays::compareUnsigned);
        ByteReader rows = new ByteReader(result.rows());
        while (rows.hasRemaining()) {
            byte[] baseKey = IndexKeys.decodeCell(baseTable.id(), rows.readRaw(rows.readInt()));
            keyPrefixes.add(selectsPartitions ? RowKeys.findPartitionStart(baseKey) : baseKey);
        }
        return keyPrefixes;
    }

    private static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> futures.stream().map(CompletableFuture::resultNow).toList());
    }
}
