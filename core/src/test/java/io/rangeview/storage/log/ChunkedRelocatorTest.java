package io.rangeview.storage.log;

import static io.rangeview.storage.log.RaftLogContract.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.simulation.SimulatedLogDirectory;
import io.rangeview.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One group releases none of its entries, which exceed a segment. Another writes and releases many. */
final class ChunkedRelocatorTest {
    private static final int STALLED_GROUP_ID = 1;
    private static final int BUSY_GROUP_ID = 2;
    private static final int PAYLOAD_BYTES = 100;

    private final SimulatedLogDirectory directory = new SimulatedLogDirectory();
    private final SplittableRandom random = new SplittableRandom(1);
    private SegmentedRaftLog log = openLog();

    @Test
    void boundsTheLogBesideAGroupThatReleasesNothing() {
        appendStalledEntries(1, 80, 1);

        for (int round = 0; round < 1000; round++) {
            writeBusyGroup();
            relocateChunks(Integer.MAX_VALUE);
            syncLog();
        }

        assertThat(directory.listFiles().stream().filter(name -> name.endsWith(".segment")))
                .hasSizeLessThan(2 * (int) OPTIONS.getMaxSegmentCount());
        assertThat(readStalledTerms()).hasSize(80);
        log = openLog();
        assertThat(readStalledTerms()).hasSize(80);
        assertThat(log.getGroupIds()).containsExactly(STALLED_GROUP_ID, BUSY_GROUP_ID);
    }

    @Test
    void keepsEverySyncedEntryThroughAppendsTruncationsAndPowerLosses() {
        appendStalledEntries(1, 40, 1);
        syncLog();
        List<Long> syncedTerms = readStalledTerms();
        long term = 1;
        for (int crash = 0; crash < 400; crash++) {
            directory.failAfter(random.nextInt(400));
            List<Long> writtenTerms;
            do {
                int choice = random.nextInt(100);
                long lastIndex = log.getGroup(STALLED_GROUP_ID).lastIndex();
                if (choice == 0 || lastIndex > 70) {
                    appendStalledEntries(random.nextLong(30, 40), 12, ++term);
                } else if (choice < 10) {
                    appendStalledEntries(lastIndex + 1, 1, term);
                }
                writeBusyGroup();
                relocateChunks(random.nextInt(12));
                writtenTerms = readStalledTerms();
                if (!syncLog()) {
                    break;
                }
                syncedTerms = writtenTerms;
            } while (true);
            directory.cutPower(random);
            log = openLog();

            assertThat(readStalledTerms()).as("crash %d", crash).isIn(syncedTerms, writtenTerms);
            syncedTerms = readStalledTerms();
        }
        assertThat(directory.listFiles()).hasSizeLessThan(100);
    }

    private SegmentedRaftLog openLog() {
        return SegmentedRaftLog.open(directory, OPTIONS, random, () -> {});
    }

    private void appendStalledEntries(long firstIndex, int entryCount, long term) {
        for (long index = firstIndex; index < firstIndex + entryCount; index++) {
            log.append(
                    STALLED_GROUP_ID, List.of(new Entry(index, term, EntryType.COMMAND, createPayload(index, term))));
        }
    }

    private void writeBusyGroup() {
        long index = log.getGroup(BUSY_GROUP_ID).lastIndex() + 1;
        log.append(BUSY_GROUP_ID, List.of(RaftLogContract.createEntry(index)));
        log.release(BUSY_GROUP_ID, index, index);
    }

    private void relocateChunks(int maxChunkCount) {
        for (int count = 0; count < maxChunkCount && log.prepareRelocation(); count++) {
            log.relocateChunk();
        }
    }

    /** Returns false if the disk has failed. */
    private boolean syncLog() {
        List<Runnable> tasks = new ArrayList<>();
        log.requestSync(tasks::add, () -> {});
        log.writeFrame();
        log.syncFrame();
        try {
            tasks.getFirst().run();
            return true;
        } catch (StorageException _) {
            return false;
        }
    }

    /** Also checks that the group has each index from 1 on, with its payload. */
    private List<Long> readStalledTerms() {
        List<Long> terms = new ArrayList<>();
        for (Entry entry : log.readEntries(STALLED_GROUP_ID, 1, Long.MAX_VALUE, Integer.MAX_VALUE)) {
            terms.add(entry.term());
            assertThat(entry.payload()).isEqualTo(createPayload(terms.size(), entry.term()));
        }
        assertThat(log.getGroup(STALLED_GROUP_ID).lastIndex()).isEqualTo(terms.size());
        return terms;
    }

    private static byte[] createPayload(long index, long term) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        Arrays.fill(payload, (byte) (31 * index + term));
        return payload;
    }
}
