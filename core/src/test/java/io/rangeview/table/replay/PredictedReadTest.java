package io.rangeview.table.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import io.rangeview.storage.Family;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks the invariant of {@link ReadSet} on generated logs. */
final class PredictedReadTest {
    private List<byte[]> predictedKeys = List.of();
    private final List<String> unpredictedReads = new ArrayList<>();
    private String batchName = "";
    private boolean isPredicted;
    private int batchCount;
    private int predictedBatchCount;

    @Test
    void smallWritesToRandomTablesReadOnlyTheirKeys() {
        for (int seed = 0; seed < 120; seed++) {
            traceLog(seed, TableLogGenerator.KEYSPACE, TableLogGenerator.generatePayloads(seed, 1500));
        }

        assertThat(unpredictedReads).isEmpty();
        assertThat(predictedBatchCount).isGreaterThan(batchCount / 4);
    }

    @Test
    void smallWritesAmongConflictsAndBatchesReadOnlyTheirKeys() {
        for (int seed = 0; seed < 32; seed++) {
            traceLog(seed, ReplayedRange.KEYSPACE, LogGenerator.generateFormat7Payloads(seed));
        }

        assertThat(unpredictedReads).isEmpty();
        assertThat(predictedBatchCount).isGreaterThan(batchCount / 25);
    }

    private void traceLog(int seed, RangeKeyspace keyspace, List<byte[]> payloads) {
        GeneratedLog.Mode mode = seed % 3 == 0 ? GeneratedLog.Mode.BATCHES : GeneratedLog.Mode.SINGLE_ENTRIES;
        GeneratedLog log = new GeneratedLog(keyspace, payloads, mode);
        LogDigest digest = DigestingRange.traceReads(
                log, (entries, state, reads) -> predictReads(seed, entries, state, reads), this::checkRead);
        if (seed % 4 == 0) {
            assertThat(digest.findDifference(DigestingRange.computeDigest("", log)))
                    .as("effect of the read set")
                    .isNull();
        }
    }

    private void predictReads(int seed, List<Entry> entries, RangeState state, ReadSet reads) {
        batchName = "seed " + seed + ", entry " + entries.getFirst().index();

        isPredicted = entries.stream().allMatch(entry -> reads.addEntry(entry, state));
        predictedKeys = reads.listRowKeys();
        batchCount++;
        predictedBatchCount += isPredicted ? 1 : 0;
    }

    private void checkRead(Family family, byte @Nullable [] key) {
        if (isPredicted
                && (family != Family.ROWS || predictedKeys.stream().noneMatch(rowKey -> Arrays.equals(rowKey, key)))) {
            unpredictedReads.add(batchName + ": " + family + (key == null ? " iterator" : " key"));
        }
    }
}
