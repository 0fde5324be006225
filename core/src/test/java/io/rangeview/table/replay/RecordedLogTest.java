package io.rangeview.table.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.rangeview.codec.RecordedVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays the logs that {@code scripts/record-version} recorded with a release. One replica may have applied an entry before an
 * upgrade, and another applies it afterwards, so it must keep its outcome and its delta chain.
 */
final class RecordedLogTest {
    private static final int RESTART_INTERVAL_ENTRIES = 97;

    static List<RecordedLog> listLogs() throws IOException {
        List<RecordedLog> logs = new ArrayList<>(listFormat4Logs());
        for (int version : RecordedVersions.listVersions()) {
            logs.addAll(
                    RecordedLog.readLogs(Files.newInputStream(RecordedVersions.getFile(version, "range-logs.bin.gz"))));
        }
        return logs;
    }

    static List<RecordedLog> listFormat4Logs() throws IOException {
        return RecordedLog.readLogs(RecordedLogTest.class.getResourceAsStream("/recorded-logs/format-4.bin.gz"));
    }

    @ParameterizedTest
    @MethodSource("listFormat4Logs")
    void checkpointOfFormat4HasNoRowBounds(RecordedLog log) {
        assertThat(log.images())
                .isNotEmpty()
                .noneMatch(image ->
                        ReplayedRange.openImage(image).getState().getRowBounds().isComplete());
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void entriesKeepTheirOutcomesAndDeltaChain(RecordedLog log) {
        replayRemainingEntries(log, new ReplayedRange(), Integer.MAX_VALUE);
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void entriesKeepTheirResultsAfterACheckpointOfTheRelease(RecordedLog log) {
        assertThat(log.images()).isNotEmpty();
        for (RecordedLog.StoreImage image : log.images()) {
            ReplayedRange range = ReplayedRange.openImage(image);

            assertThat(range.getAppliedIndex()).isEqualTo(image.index());

            replayRemainingEntries(log, range, Integer.MAX_VALUE);
        }
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void entriesKeepTheirResultsAcrossRestarts(RecordedLog log) {
        replayRemainingEntries(log, new ReplayedRange(), RESTART_INTERVAL_ENTRIES);
    }

    private static void replayRemainingEntries(RecordedLog log, ReplayedRange range, int restartIntervalEntries) {
        long firstIndex = range.getAppliedIndex() + 1;
        for (int offset = (int) firstIndex - 1; offset < log.payloads().size(); offset++) {
            String outcome = ReplayedRange.describeOutcomes(
                    range.applyEntry(log.payloads().get(offset)));
            boolean isChainEqual = (byte) range.getState().getChain() == log.chainBytes()[offset];
            if (!isChainEqual || !outcome.equals(log.outcomes().get(offset))) {
                fail(
                        "Entry %d of log '%s', replayed from index %d, has outcome [%s] and %s delta chain. The recorded"
                                + " outcome is [%s]",
                        offset + 1,
                        log.name(),
                        firstIndex,
                        outcome,
                        isChainEqual ? "the recorded" : "another",
                        log.outcomes().get(offset));
            }
            if (range.getAppliedIndex() % restartIntervalEntries == 0) {
                range.reloadState();
                range.writeCheckpoint();
            }
        }
        assertThat(range.getState().getChain()).as("last delta chain").isEqualTo(log.lastChain());
    }
}
