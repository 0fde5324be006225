package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.simulation.SimulatedLogDirectory;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SimulatedRaftLogTest extends RaftLogContract {
    private SimulatedLogDirectory directory = new SimulatedLogDirectory();
    private SplittableRandom random = new SplittableRandom(1);

    @Override
    SegmentedRaftLog openLog() {
        return SegmentedRaftLog.open(directory, OPTIONS, random, () -> {});
    }

    @Override
    void syncLog() {
        log.requestSync(Runnable::run, () -> {});
        do {
            log.writeFrame();
        } while (log.syncFrame());
    }

    @Test
    void crashAtAnyDiskOperationKeepsEverySyncedChange() {
        for (long seed = 0; seed < 300; seed++) {
            runCrashes(seed, true);
        }
    }

    @Test
    void crashCheckFailsWithoutFileSyncs() {
        assertThatThrownBy(() -> runCrashes(0, false)).isInstanceOfAny(AssertionError.class, CorruptionException.class);
    }

    @Test
    void requestedSyncWaitsForTheRemovalOfOneSegmentOnly() {
        appendSynced(1, 40);
        int segmentCount = countSegments();
        log.release(1, 40, 40);
        log.writeFrame();
        log.requestSync(Runnable::run, () -> {});

        assertThat(log.syncFrame()).isTrue();
        assertThat(countSegments()).isGreaterThanOrEqualTo(segmentCount - 1);
        log.writeFrame();
        assertThat(log.syncFrame()).isFalse();
        assertThat(countSegments()).isEqualTo(1);
    }

    @Test
    void diskLimitThrowsNoFailureOnTheWriterThread() {
        directory.failAfter(0);
        log.saveNodeValue(1, 1);
        log.limitDiskBytes(0);
        List<Runnable> tasks = new ArrayList<>();
        log.requestSync(tasks::add, () -> {});

        log.writeFrame();
        log.syncFrame();

        assertThatThrownBy(tasks.getFirst()::run).isExactlyInstanceOf(StorageException.class);
    }

    @Test
    void failsEveryCallbackAfterDiskFailure() {
        directory.failAfter(0);
        log.saveNodeValue(1, 1);
        List<Runnable> tasks = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            log.requestSync(tasks::add, () -> {});
            log.writeFrame();
            log.syncFrame();
            directory.failAfter(Long.MAX_VALUE);
        }

        assertThat(tasks)
                .hasSize(2)
                .allSatisfy(task -> assertThatThrownBy(task::run).isExactlyInstanceOf(StorageException.class));
    }

    @Test
    void frameThatIsReplayedAfterItsSyncFailedSurvivesPowerLoss() {
        log.saveNodeValue(1, 1);
        syncLog();
        log.saveNodeValue(2, 2);
        log.requestSync(_ -> {}, () -> {});
        log.writeFrame();
        directory.failAfter(0);
        log.syncFrame();

        directory.failAfter(Long.MAX_VALUE);
        assertThat(openLog().getNodeValues()).containsKey(2L);
        directory = directory.copy(); // Only the synced bytes.
        assertThat(openLog().getNodeValues()).containsKey(2L);
    }

    @Test
    void flippedBitIsCorruptionOrOutsideTheSyncedFrames() throws IOException {
        LogModel model = LogModel.EMPTY;
        for (int step = 1; step <= 150; step++) {
            model = model.applyRandomChange(log, random);
            if (step % 5 == 0) {
                syncLog();
            }
        }
        int corruptionCount = 0;
        for (int round = 0; round < 2000; round++) {
            List<String> names = directory.listFiles();
            LogFile file = directory.openFile(names.get(random.nextInt(names.size())));
            byte[] original = new byte[(int) file.getSize()];
            file.read(0, original, original.length);
            byte[] damaged = original.clone();
            damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
            file.write(0, damaged, damaged.length);
            try {
                assertThat(model.matches(openLog())).as("round %d", round).isTrue();
            } catch (CorruptionException _) {
                corruptionCount++;
            }
            file.write(0, original, original.length);
        }
        assertThat(corruptionCount).isGreaterThan(500);
    }

    @Test
    void recordDecoderRejectsMutatedBodiesOnlyWithDecodingException() {
        byte[] original = new LogRecord.Checkpoint(List.of(
                        new LogRecord.Trim(3),
                        new LogRecord.SaveHardState(1, new StoredHardState(1, 2, 3)),
                        new LogRecord.Reset(1, 4, 1),
                        new LogRecord.SaveNodeValue(5, 6),
                        new LogRecord.RemoveNodeValue(5),
                        new LogRecord.Append(1, 1, List.of(createEntry(5), createEntry(6)))))
                .toBytes();
        int rejectionCount = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] mutated = Arrays.copyOf(original, round % 4 == 0 ? random.nextInt(80, 2000) : original.length);
            for (int count = random.nextInt(4); count >= 0; count--) {
                mutated[random.nextInt(80)] = (byte) random.nextInt();
            }
            try {
                new LogState().apply(LogRecord.readFrom(new ByteReader(mutated)), new RecordLocation(1, 56, 1));
            } catch (DecodingException _) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isBetween(1, 49_999);
    }

    private int countSegments() {
        return (int) directory.listFiles().stream()
                .filter(name -> name.endsWith(".segment"))
                .count();
    }

    private void runCrashes(long seed, boolean isSyncEnabled) {
        random = new SplittableRandom(seed);
        directory = new SimulatedLogDirectory();
        directory.setSyncEnabled(isSyncEnabled);
        log = openLog();
        LogModel model = LogModel.EMPTY;
        for (int crash = 0; crash < 10; crash++) {
            List<LogModel> candidates = changeUntilDiskFails(model);
            long syncCount = log.getSyncCount();
            if (random.nextInt(3) == 0) {
                directory.failAfter(Long.MAX_VALUE);
            } else {
                directory.cutPower(random);
            }
            log = openLog();
            model = candidates.reversed().stream()
                    .filter(candidate -> candidate.matches(log))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError("seed " + seed + ": a synced change is lost"));
            assertThat(log.getSyncCount()).as("seed %d", seed).isBetween(syncCount, syncCount + 1);
        }
    }

    /** Returns the last state that was reported durable, and all later ones. */
    private List<LogModel> changeUntilDiskFails(LogModel start) {
        directory.failAfter(random.nextInt(100));
        List<LogModel> history = new ArrayList<>(List.of(start));
        int durablePosition = 0;
        while (true) {
            int requestedPosition = history.size() - 1;
            List<Runnable> tasks = new ArrayList<>();
            log.requestSync(tasks::add, () -> {});
            log.writeFrame();
            for (int count = random.nextInt(8); count > 0; count--) {
                history.add(history.getLast().applyRandomChange(log, random));
            }
            log.syncFrame();
            try {
                tasks.getFirst().run();
                durablePosition = requestedPosition;
            } catch (StorageException _) {
                return history.subList(durablePosition, history.size());
            }
        }
    }
}
