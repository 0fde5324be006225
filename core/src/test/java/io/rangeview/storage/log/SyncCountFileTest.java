package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.simulation.SimulatedLogDirectory;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SyncCountFileTest {
    private static final RaftLogOptions OPTIONS = new RaftLogOptions(1024, 1 << 20, 1 << 20, 0);
    private static final long KEY = 1;

    private final SplittableRandom random = new SplittableRandom(1);
    private SimulatedLogDirectory directory = new SimulatedLogDirectory();

    @Test
    void reportsAMissingLastSegmentAsCorruption() throws IOException {
        SegmentedRaftLog log = openLog();
        for (long value = 1; !directory.listFiles().contains("000000000002.segment"); value++) {
            syncValue(log, value);
        }
        directory.deleteFile("000000000002.segment");

        assertThatThrownBy(this::openLog)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("was synced");
    }

    @Test
    void opensAnIntactLogWhoseSyncCountIsDamaged() throws IOException {
        syncValue(openLog(), 7);
        directory.openFile("sync-count").write(0, new byte[] {1}, 1);

        assertThat(openLog().getNodeValues()).containsEntry(KEY, 7L);
    }

    @Test
    void reportsEioAsAReadError() throws IOException {
        syncValue(openLog(), 7);
        LogFile unreadableFile = (LogFile)
                Proxy.newProxyInstance(LogFile.class.getClassLoader(), new Class<?>[] {LogFile.class}, (_, _, _) -> {
                    throw new IOException("Input/output error");
                });
        LogDirectory failingDirectory = (LogDirectory) Proxy.newProxyInstance(
                LogDirectory.class.getClassLoader(),
                new Class<?>[] {LogDirectory.class},
                (_, method, arguments) ->
                        method.getName().equals("openFile") ? unreadableFile : method.invoke(directory, arguments));

        assertThatThrownBy(() -> new SyncCountFile(failingDirectory).checkSyncCount(0))
                .isInstanceOfSatisfying(
                        CorruptionException.class,
                        error -> assertThat(error.isReadError()).isTrue());
    }

    @Test
    void opensAfterAPowerLossAtAnyDiskOperation() {
        for (int round = 0; round < 1000; round++) {
            directory = new SimulatedLogDirectory();
            SegmentedRaftLog log = openLog();
            directory.failAfter(round % 100);
            long syncedValue = 0;
            try {
                while (true) {
                    syncValue(log, syncedValue + 1);
                    syncedValue++;
                }
            } catch (StorageException _) {
                directory.cutPower(random);
            }

            assertThat(openLog().getNodeValues().getOrDefault(KEY, 0L)).isBetween(syncedValue, syncedValue + 1);
        }
    }

    private SegmentedRaftLog openLog() {
        return SegmentedRaftLog.open(directory, OPTIONS, random, () -> {});
    }

    private static void syncValue(SegmentedRaftLog log, long value) {
        log.saveNodeValue(KEY, value);
        log.requireDurableSyncCount();
        log.requestSync(Runnable::run, () -> {});
        do {
            log.writeFrame();
        } while (log.syncFrame());
    }
}
