package io.rangeview.coordinator.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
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

    /** Requires a row to have a term of {@code index} with one of {@code tokens}, of which there is at least one. */
    public record Restriction(Table index, List<Long> tokens) {}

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

    /** Reads about {@code entryLimit} entries of each index, from the start of the non-empty {@code baseKeys}. */
    public CompletableFuture<IndexCandidates> findCandidates(KeyRange baseKeys, int entryLimit) {
        return collectResults(restrictions.stream()
                        .map(restriction -> readIndex(restriction, baseKeys, entryLimit))
                        .toList())
                .thenApply(results -> Collections.max(results, IndexCandidates.SELECTIVITY_ORDER));
    }

    private CompletableFuture<IndexCandidates> readIndex(Restriction restriction, KeyRange baseKeys, int entryLimit) {
        Table index = restriction.index();
        int tokenEntryLimit = Math.ceilDiv(entryLimit, restriction.tokens().size());
        Set<Long> tokens = new LinkedHashSet<>(restriction.tokens());
        if (index.getIndex().target() != IndexDefinition.Target.WHOLE_VALUE) {
            tokens.add(IndexKeys.OVERFLOW_TOKEN);
        }
        return collectResults(tokens.stream()
                        .map(token -> readEntries(index, token, baseKeys, tokenEntryLimit))
                        .toList())
                .thenApply(IndexCandidates::computeUnion);
    }

    private CompletableFuture<IndexCandidates> readEntries(Table index, long token, KeyRange baseKeys, int entryLimit) {
        Column column = index.getIndex().getColumn(baseTable);
        boolean selectsPartitions = column.isStatic() || column.kind() == ColumnKind.PARTITION_KEY;
        // The entry of a static value precedes the rows that it stands for.
        KeyRange entryBaseKeys =
                column.isStatic() ? baseKeys.withStart(RowKeys.findPartitionStart(baseKeys.start())) : baseKeys;
        ReadRequest request = new ReadRequest(
                index.id(),
                schemaVersion,
                IndexKeys.getEntryKeys(index.id(), token, entryBaseKeys),
                false,
                SELECTORS,
                entryLimit,
                !index.getIndex().allowsStaleLookups());
        return reader.apply(request).thenApply(result -> decodeResult(result, baseKeys, selectsPartitions));
    }

    private IndexCandidates decodeResult(ReadResult result, KeyRange baseKeys, boolean selectsPartitions) {
        NavigableSet<byte[]> keyPrefixes = new TreeSet<>(Arrays::compareUnsigned);
        ByteReader rows = new ByteReader(result.rows());
        while (rows.hasRemaining()) {
            byte[] baseKey = IndexKeys.decodeCell(baseTable.id(), rows.readRaw(rows.readInt()));
            keyPrefixes.add(selectsPartitions ? RowKeys.getStaticRowKey(baseKey) : baseKey);
        }
        KeyRange remainingEntries = result.remainingKeys();
        if (remainingEntries == null) {
            return new IndexCandidates(keyPrefixes, baseKeys.end(), result.warnings());
        }
        byte[] endKey = keyPrefixes.isEmpty()
                ? IndexKeys.decodeKey(baseTable.id(), remainingEntries.start())
                : KeyRange.ofPrefix(keyPrefixes.getLast()).end();
        return new IndexCandidates(keyPrefixes, endKey, result.warnings());
    }

    private static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> futures.stream().map(CompletableFuture::resultNow).toList());
    }
}
