package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.storage.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileRaftLogTest extends RaftLogContract {
    @TempDir
    Path directory;

    @Override
    SegmentedRaftLog openLog() {
        return SegmentedRaftLog.open(directory, OPTIONS);
    }

    @Override
    void syncLog() {
        CompletableFuture<Void> synced = new CompletableFuture<>();
        log.requestSync(Runnable::run, () -> synced.complete(null));
        synced.join();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void reportsMissingSegmentAsCorruption(int sequence) throws IOException {
        appendSynced(1, 10);
        log.close();
        Files.delete(directory.resolve("00000000000" + sequence + ".segment"));

        assertThatThrownBy(this::openLog)
                .isInstanceOf(CorruptionException.class)
                .hasMessage("log segment " + sequence + " is missing");
    }

    @Test
    void reportsDamageAfterOpeningWhenTheEntryIsRead() throws IOException {
        appendSynced(1, 6);
        Path segment = directory.resolve("000000000001.segment");
        byte[] bytes = Files.readAllBytes(segment);
        bytes[500] ^= 1;
        Files.write(segment, bytes);

        assertThatThrownBy(() -> log.readEntries(1, 1, 1, 1 << 20)).isInstanceOf(CorruptionException.class);
    }

    @Test
    void shardsAppendAndReadWhileSegmentsAreRecycled() {
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            IntStream.range(0, 4)
                    .mapToObj(groupId -> CompletableFuture.runAsync(() -> appendAndReadBack(groupId), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        reopen();

        assertThat(log.getGroupIds()).hasSize(4).allMatch(id -> log.getGroup(id).lastIndex() == 1000);
    }

    private void appendAndReadBack(int groupId) {
        for (long index = 1; index <= 1000; index++) {
            byte[] payload =
                    ByteBuffer.allocate(100).putInt(groupId).putLong(index).array();
            log.append(groupId, List.of(new Entry(index, 1, EntryType.COMMAND, payload)));
            if (index % 10 == 0) {
                syncLog();
                log.release(groupId, index - 5, index - 5);
            }
            assertThat(log.readEntries(groupId, index, index, 0).getFirst().payload())
                    .isEqualTo(payload);
            for (Entry entry : log.readEntries(groupId, log.getBaseIndex(groupId) + 1, index, 1 << 20)) {
                assertThat(ByteBuffer.wrap(entry.payload()).getLong(4)).isEqualTo(entry.index());
            }
        }
    }
}
