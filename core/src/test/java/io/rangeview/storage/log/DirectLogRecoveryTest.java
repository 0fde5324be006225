package io.rangeview.storage.log;

import static io.rangeview.storage.range.RangeFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.storage.CorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers copies of a real segment. The simulated disk does not use {@link BlockWriter}, which rewrites the block of the last synced frame. */
final class DirectLogRecoveryTest {
    private static final RaftLogOptions OPTIONS = new RaftLogOptions(1 << 20, 4 << 20, 8 << 20, 0);
    private static final String SEGMENT_NAME = "000000000001.segment";
    private static final int SECTOR_BYTES = 512;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> payloads = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void keepsEachSyncedEntryIfAnySectorsOfTheNextFrameAreLost() throws IOException {
        try (SegmentedRaftLog log = SegmentedRaftLog.open(directory.resolve("log"), OPTIONS)) {
            appendSyncedEntry(log);
            for (int syncedCount = 1; syncedCount <= 60; syncedCount++) {
                byte[] oldBytes = readSegment();
                appendSyncedEntry(log);
                byte[] tornBytes = mixSectors(oldBytes, readSegment());

                try (SegmentedRaftLog copy = openCopy(tornBytes)) {
                    assertThat(copy.readEntries(1, 1, syncedCount, Integer.MAX_VALUE))
                            .extracting(Entry::payload)
                            .containsExactlyElementsOf(payloads.subList(0, syncedCount));
                }
            }
        }
    }

    @Test
    void closeSealsTheLastFrame() throws IOException {
        try (SegmentedRaftLog log = SegmentedRaftLog.open(directory.resolve("log"), OPTIONS)) {
            appendSyncedEntry(log);
            appendSyncedEntry(log);
        }

        assertDamageOfLastEntryIsReported(readSegment());
    }

    @Test
    void sealsTheLastFrameWhileEmptySyncRequestsKeepArriving() throws IOException {
        try (SegmentedRaftLog log = SegmentedRaftLog.open(directory.resolve("log"), OPTIONS)) {
            appendSyncedEntry(log);
            requestSyncsUntilClosed(log);
            appendSyncedEntry(log);

            waitUntil("a seal follows the last frame", this::isLastFrameSealed);
            assertDamageOfLastEntryIsReported(readSegment());
        }
    }

    /** The rest of a frame's last block is zeros until the seal is written. */
    private boolean isLastFrameSealed() {
        try {
            byte[] segment = readSegment();
            int endOffset = findLastPayload(segment) + payloads.getLast().length;
            return IntStream.range(endOffset, segment.length).anyMatch(offset -> segment[offset] != 0);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Each callback runs on the writer's thread and requests the next sync, so the writer is never idle. */
    private static void requestSyncsUntilClosed(SegmentedRaftLog log) {
        log.requestSync(Runnable::run, () -> requestSyncsUntilClosed(log));
    }

    private void assertDamageOfLastEntryIsReported(byte[] segment) {
        segment[findLastPayload(segment)] ^= 1;

        assertThatThrownBy(() -> openCopy(segment).close())
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("which was synced");
    }

    private int findLastPayload(byte[] segment) {
        byte[] payload = payloads.getLast();
        int offset = 0;
        while (!Arrays.equals(segment, offset, offset + payload.length, payload, 0, payload.length)) {
            offset++;
        }
        return offset;
    }

    private void appendSyncedEntry(SegmentedRaftLog log) {
        byte[] payload = new byte[random.nextInt(16, 9000)];
        random.nextBytes(payload);
        payloads.add(payload);
        log.append(1, List.of(new Entry(payloads.size(), 1, EntryType.COMMAND, payload)));
        CompletableFuture<Void> sync = new CompletableFuture<>();
        log.requestSync(Runnable::run, () -> sync.complete(null));
        sync.join();
    }

    /** Omits the seal of the last frame in {@code newBytes}, which is written only after that frame's sync. */
    private byte[] mixSectors(byte[] oldBytes, byte[] newBytes) {
        byte[] bytes = Arrays.copyOf(oldBytes, newBytes.length);
        int endOffset = findLastPayload(newBytes) + payloads.getLast().length;
        for (int offset = 0; offset < endOffset; offset += SECTOR_BYTES) {
            if (random.nextInt(4) > 0) {
                System.arraycopy(newBytes, offset, bytes, offset, Math.min(SECTOR_BYTES, endOffset - offset));
            }
        }
        return bytes;
    }

    private byte[] readSegment() throws IOException {
        return Files.readAllBytes(directory.resolve("log").resolve(SEGMENT_NAME));
    }

    private SegmentedRaftLog openCopy(byte[] segment) throws IOException {
        Path copyDirectory = Files.createTempDirectory(directory, "copy");
        Files.write(copyDirectory.resolve(SEGMENT_NAME), segment);
        return SegmentedRaftLog.open(copyDirectory, OPTIONS);
    }
}
