package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedLogDirectory;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SparePolicyTest {
    private static final int SEGMENT_BYTES = RaftLogContract.OPTIONS.segmentBytes();

    private final SimulatedLogDirectory directory = new SimulatedLogDirectory();
    private final SegmentedRaftLog log = SegmentedRaftLog.open(
            directory,
            new RaftLogOptions(SEGMENT_BYTES, 40L * SEGMENT_BYTES, 80L * SEGMENT_BYTES, 0),
            new SplittableRandom(1),
            () -> {});
    private long lastIndex;

    @Test
    void logShrinksToTheFilesThatItReuses() {
        appendAndRelease(120);
        assertThat(directory.listFiles()).hasSizeGreaterThan(29);

        for (int round = 0; round < 40; round++) {
            appendAndRelease(20);
        }
        assertThat(directory.listFiles()).hasSizeBetween(6, 8);
    }

    private void appendAndRelease(int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            log.append(1, List.of(RaftLogContract.createEntry(++lastIndex)));
            syncLog();
        }
        log.release(1, lastIndex, lastIndex);
        syncLog();
    }

    private void syncLog() {
        do {
            log.writeFrame();
        } while (log.syncFrame());
    }
}
