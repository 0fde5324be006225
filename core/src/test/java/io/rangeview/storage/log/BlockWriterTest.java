package io.rangeview.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlockWriterTest {
    private static final int CAPACITY_BYTES = 4 * BlockWriter.BLOCK_BYTES;

    private final BlockWriter writer = new BlockWriter(CAPACITY_BYTES);

    /** The writes alternate between two files, exceed the buffer, and go back to blocks that it has or has not kept. */
    @Test
    void keepsAllBytesBeforeEachWriteAndWritesWholeBlocks(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<Path> paths = List.of(directory.resolve("first"), directory.resolve("second"));
        byte[][] contents = {new byte[0], new byte[0]};
        try (FileChannel first = openFile(paths.get(0));
                FileChannel second = openFile(paths.get(1))) {
            int fileIndex = 0;
            for (int step = 0; step < 2000; step++) {
                fileIndex = random.nextInt(10) == 0 ? 1 - fileIndex : fileIndex;
                int offset = Math.max(0, contents[fileIndex].length - drawLength(random));
                byte[] bytes = new byte[1 + drawLength(random)];
                random.nextBytes(bytes);
                contents[fileIndex] = Arrays.copyOf(contents[fileIndex], offset + bytes.length);
                System.arraycopy(bytes, 0, contents[fileIndex], offset, bytes.length);

                writer.writeBytes(fileIndex == 0 ? first : second, offset, bytes, bytes.length);

                if (random.nextBoolean()) {
                    writer.flushBlocks();
                    byte[] stored = Files.readAllBytes(paths.get(fileIndex));
                    assertThat(stored.length % BlockWriter.BLOCK_BYTES).isZero();
                    assertThat(Arrays.copyOf(stored, contents[fileIndex].length))
                            .as("content after step %d", step)
                            .isEqualTo(contents[fileIndex]);
                }
            }
        }
    }

    @Test
    void writesNothingForBytesThatALongerWriteReplaces(@TempDir Path directory) throws IOException {
        try (FileChannel channel = openFile(directory.resolve("segment"))) {
            writer.writeBytes(channel, 0, new byte[28], 28);
            writer.writeBytes(channel, 0, new byte[500], 500);

            assertThat(channel.size()).isZero();
        }
    }

    private static int drawLength(SplittableRandom random) {
        return random.nextInt(List.of(1, 100, 5000, 3 * CAPACITY_BYTES).get(random.nextInt(4)));
    }

    private static FileChannel openFile(Path path) throws IOException {
        return FileChannel.open(path, CREATE, READ, WRITE);
    }
}
