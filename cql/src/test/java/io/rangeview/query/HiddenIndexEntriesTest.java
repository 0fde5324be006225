package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.read.IndexCandidates;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups in an index that has more hidden overflow entries than a replica examines in one read. */
final class HiddenIndexEntriesTest {
    private static final int ROW_COUNT = 100;
    private static final int SCAN_LIMIT = 10;
    private static final long GROUP = 7;
    private static final long TERM_HASH = 5L * IndexKeys.GROUP_COUNT + GROUP;

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (p int, c int, tags set<int>, PRIMARY KEY (p, c))", "CREATE INDEX ON t (tags)");
    private final Table table = fixture.getTable("t");
    private final Table index =
            fixture.database.getMetadata().schema().listIndexesOf(table.id()).getFirst();

    @ParameterizedTest
    @ValueSource(ints = {1, ROW_COUNT})
    void eachBatchMakesProgress(int partitionCount) {
        List<byte[]> baseKeys = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> RowKeys.encodeRowKey(
                        table, List.of(Values.encodeInt(row % partitionCount)), List.of(Values.encodeInt(row))))
                .sorted(Arrays::compareUnsigned)
                .toList();
        IndexLookup lookup = new IndexLookup(
                table,
                0,
                List.of(new IndexLookup.Restriction(index, List.of(TERM_HASH))),
                request -> CompletableFuture.completedFuture(readHiddenEntries(request, baseKeys)));
        List<byte[]> candidatePrefixes = new ArrayList<>();

        KeyRange keys = RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        while (!keys.isEmpty()) {
            IndexCandidates candidates = lookup.findCandidates(keys, ROW_COUNT).join();
            assertThat(Arrays.compareUnsigned(candidates.endKey(), keys.start()))
                    .as("progress of the batch")
                    .isPositive();
            candidatePrefixes.addAll(candidates.keyPrefixes());
            keys = keys.withStart(candidates.endKey());
        }

        // No read has reached the term's own entries in the large partition, so any of its rows may match.
        assertThat(baseKeys)
                .allMatch(key -> (partitionCount == 1)
                        == candidatePrefixes.stream()
                                .anyMatch(prefix -> KeyRange.ofPrefix(prefix).contains(key)));
    }

    private ReadResult readHiddenEntries(ReadRequest request, List<byte[]> baseKeys) {
        KeyRange overflowKeys = request.subranges().getFirst();
        KeyRange remainingKeys = baseKeys.stream()
                .map(key -> new IndexKeys(index).encodeKey(GROUP, key))
                .filter(overflowKeys::contains)
                .skip(SCAN_LIMIT)
                .findFirst()
                .map(request.keys()::withStart)
                .orElse(null);
        return new ReadResult(0, new byte[0], remainingKeys, List.of());
    }
}
