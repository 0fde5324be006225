package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.storage.log.LogDirectory.Extent;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordPrefetchTest {
    private static final int ENTRY_COUNT = 20;

    private final List<Extent> extents = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1000, 1, 19000, 23000", "40000, 3, 760000, 764000", "100000, 20, 2000, 4000"})
    void prefetchesTheRecordsOfAGroupAndTheShortGapsBetweenThem(
            int gapBytes, int expectedExtentCount, long minBytes, long maxBytes) throws IOException {
        var options = new RaftLogOptions(16 << 20, 32 << 20, 32 << 20, 0);
        try (var log = SegmentedRaftLog.open(openRecordingDirectory(), options, new SplittableRandom(1), () -> {})) {
            for (int index = 1; index <= ENTRY_COUNT; index++) {
                log.append(1, List.of(new Entry(index, 1, EntryType.COMMAND, new byte[100])));
                log.append(2, List.of(new Entry(index, 1, EntryType.COMMAND, new byte[gapBytes])));
            }
            log.writeFrame();
            log.syncFrame();

            assertThat(log.readEntries(1, 1, ENTRY_COUNT, Integer.MAX_VALUE)).hasSize(ENTRY_COUNT);
        }

        assertThat(extents).hasSize(expectedExtentCount);
        assertThat(extents.stream().mapToLong(Extent::length).sum()).isBetween(minBytes, maxBytes);
    }

    @SuppressWarnings("unchecked")
    private LogDirectory openRecordingDirectory() throws IOException {
        LogDirectory files = new FileLogDirectory(directory);
        return (LogDirectory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LogDirectory.class}, (_, method, arguments) -> {
                    if (method.getName().equals("prefetchExtents")) {
                        assertThat(files.listFiles()).contains((String) arguments[0]);
                        extents.addAll((List<Extent>) arguments[1]);
                    }
                    return method.invoke(files, arguments);
                });
    }
}
