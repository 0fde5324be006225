package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour of the log on real files with its thread, and on the simulated disk. */
abstract class RaftLogContract {
    static final int SEGMENT_BYTES = 4096;
    static final RaftLogOptions OPTIONS = new RaftLogOptions(SEGMENT_BYTES, 3 * SEGMENT_BYTES, 6 * SEGMENT_BYTES, 0);

    SegmentedRaftLog log;

    abstract SegmentedRaftLog openLog();

    /** Returns once all changes are durable and the writer has nothing left to do. */
    abstract void syncLog();

    @BeforeEach
    void open() {
        log = openLog();
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void matchesModelAcrossRestarts() {
        SplittableRandom random = new SplittableRandom(1);
        LogModel model = LogModel.EMPTY;
        for (int step = 1; step <= 3000; step++) {
            model = model.applyRandomChange(log, random);
            if (step % 20 == 0) {
                assertThat(model.matches(log)).as("unsynced at step %d", step).isTrue();
                syncLog();
            }
            if (step % 300 == 0) {
                reopen();
                assertThat(model.matches(log)).as("reopened at step %d", step).isTrue();
            }
        }
    }

    @Test
    void runsCallbacksInRequestOrder() {
        List<Integer> completed = new CopyOnWriteArrayList<>();
        for (int index = 1; index <= 200; index++) {
            int request = index;
            if (index % 3 == 0) {
                log.saveNodeValue(1, index);
            }
            log.requestSync(Runnable::run, () -> completed.add(request));
        }
        syncLog();

        assertThat(completed).isEqualTo(IntStream.rangeClosed(1, 200).boxed().toList());
    }

    @Test
    void countsOnlySyncsOfRecordsAndKeepsTheCount() {
        appendSynced(1, 3);
        syncLog();
        reopen();
        appendSynced(1, 1);

        assertThat(log.getSyncCountAtStart()).isEqualTo(3);
        assertThat(log.getSyncCount()).isEqualTo(4);
    }

    @Test
    void readsWithinIndexAndByteLimits() {
        log.append(1, List.of(createEntry(1), createEntry(2), createEntry(3)));
        appendSynced(1, 2);

        assertThat(log.readEntries(1, 2, 4, 1 << 20)).extracting(Entry::index).containsExactly(2L, 3L, 4L);
        assertThat(log.readEntries(1, 1, 5, 0)).extracting(Entry::index).containsExactly(1L);
        assertThat(log.readEntries(1, 6, 9, 1 << 20)).isEmpty();
        assertThat(log.readEntries(2, 1, 9, 1 << 20)).isEmpty();
    }

    @Test
    void rejectsAppendThatLeavesGapOrReplacesTheBase() {
        log.resetToSnapshot(1, 10, 1);

        assertThatThrownBy(() -> log.append(1, List.of(createEntry(12)))).hasMessageContaining("holds (10, 10]");
        assertThatThrownBy(() -> log.append(1, List.of(createEntry(10)))).hasMessageContaining("holds (10, 10]");
    }

    @Test
    void reportsBlockingGroupUntilItReleases() {
        appendSynced(1, 20);
        assertThat(log.getBlockingGroupIds()).containsExactly(1);
        assertThat(log.getBaseIndex(1)).isZero();

        log.release(1, 20, 20);

        assertThat(log.getBlockingGroupIds()).isEmpty();
        assertThat(log.getBaseIndex(1)).isGreaterThanOrEqualTo(16);
        assertThat(log.readEntries(1, 1, 20, 1 << 20)).isEmpty();
    }

    @Test
    void keepsEntriesForFollowerOnlyUpToMaxBytes() {
        for (int index = 1; index <= 100; index++) {
            appendSynced(1, 1);
            log.release(1, index, 0);
            if (index == 16) {
                assertThat(log.getBaseIndex(1)).isZero();
            }
        }

        assertThat(log.getBaseIndex(1)).isBetween(70L, 84L);
        assertThat(log.getDiskBytes()).isLessThan(2 * OPTIONS.maxBytes());
    }

    @Test
    void keepsPinnedEntriesUpToFourTimesMaxBytes() {
        for (int index = 1; index <= 200; index++) {
            appendSynced(1, 1);
            log.pinEntries(1, 0);
            log.release(1, index, 0);
            if (index == 80) {
                assertThat(log.getBaseIndex(1)).isZero();
            }
        }
        assertThat(log.getBaseIndex(1)).isBetween(100L, 110L);

        log.pinEntries(1, Long.MAX_VALUE);
        log.release(1, 200, 0);

        assertThat(log.getBaseIndex(1)).isGreaterThan(170);
    }

    @Test
    void groupThatCannotCommitKeepsItsEntryWithoutPinningTheLog() {
        appendSynced(2, 1);
        for (int index = 1; index <= 100; index++) {
            appendSynced(1, 1);
            log.release(1, index, index);
        }
        reopen();

        assertThat(log.getDiskBytes()).isLessThan(2 * OPTIONS.maxBytes());
        assertThat(log.readEntries(2, 1, 1, 1 << 20)).hasSize(1);
    }

    void reopen() {
        log.close();
        log = openLog();
    }

    void appendSynced(int groupId, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            log.append(groupId, List.of(createEntry(log.getGroup(groupId).lastIndex() + 1)));
            syncLog();
        }
    }

    /** Returns an entry of which four fill a segment. */
    static Entry createEntry(long index) {
        return new Entry(index, 1, EntryType.COMMAND, new byte[SEGMENT_BYTES / 4]);
    }
}
