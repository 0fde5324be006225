package io.rangeview.query.read;

import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.read.IndexCandidates;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a {@link ProcessingSink} what a scan of a table's token ranges would, without the rows that an {@link IndexLookup} rules out. Each batch of
 * candidates takes one {@link RangeScanner}. Positions are those of the plain scan, so any page can be read with or without an index.
 *
 * @param ranges the statement's keys in each of consecutive token ranges
 */
record IndexScanner(
        RangeScanner.Source source, IndexLookup lookup, List<KeyRange> ranges, ProcessingSink sink, ScanMemory memory) {
    static final int MAX_BATCH_ENTRIES = 8192;

    /** The result of {@code lookup} for {@code keys}, which extend to the end of the statement's keys. */
    record Batch(IndexLookup lookup, KeyRange keys, IndexCandidates candidates) {}

    /** The result is the position of the unread keys, or empty if there are none. */
    CompletableFuture<Optional<ScanPosition>> scanFrom(KeyRange keys, IndexCandidates candidates) {
        memory.setCandidateKeys(candidates.keyPrefixes());
        sink.addWarnings(candidates.warnings());
        return readCandidates(keys, candidates).thenCompose(resumeKey -> {
            KeyRange remainingKeys = keys.withStart(resumeKey.orElse(candidates.endKey()));
            if (remainingKeys.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            if (resumeKey.isPresent() || !sink.shouldContinue()) {
                return CompletableFuture.completedFuture(Optional.of(findPosition(remainingKeys.start())));
            }
            source.attempt().checkDeadline();
            return lookup.findCandidates(remainingKeys, MAX_BATCH_ENTRIES)
                    .thenCompose(nextCandidates -> scanFrom(remainingKeys, nextCandidates));
        });
    }

    /** The result is the start of the next page, or empty if this one needs further candidates. */
    private CompletableFuture<Optional<byte[]>> readCandidates(KeyRange keys, IndexCandidates candidates) {
        Database database = source.execution().database();
        List<KeyRange> candidateRanges =
                candidates.listKeyRanges(keys, database.getMetadata().getLayout());
        if (candidateRanges.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        PageSnapshots snapshots =
                new PageSnapshots(database, request -> database.read(candidates.restrictRead(request)));
        return new RangeScanner(
                        new RangeScanner.Source(source.select(), source.attempt(), snapshots), candidateRanges, sink)
                .scanFrom(new ScanPosition(0, candidateRanges.getFirst()))
                // As in Cassandra, a full page has a paging state even if no row follows. Some clients' loops rely on
                // that.
                .thenApply(position -> position.map(
                                unread -> unread.remainingKeys().start())
                        .or(() -> sink.shouldContinue()
                                ? Optional.empty()
                                : Optional.of(candidateRanges.getLast().end())));
    }

    private ScanPosition findPosition(byte[] key) {
        RangeLayout layout = source.execution().database().getMetadata().getLayout();
        int rangeIndex = layout.getRange(RowKeys.getToken(key))
                - layout.getRange(RowKeys.getToken(ranges.getFirst().start()));
        return new ScanPosition(rangeIndex, ranges.get(rangeIndex).withStart(key));
    }
}
