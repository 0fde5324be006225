package io.rangeview.cli.chaos;

import io.rangeview.cli.local.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages the files of a node that is stopped or paused. */
final class DataFiles {
    private static final int BLOCK_BYTES = 4_096;
    private static final int MAX_LOG_OFFSET = 256 * 1024;

    private DataFiles() {}

    /** Returns the entries of {@code directory} whose names match the regular expression, sorted by name. */
    static List<Path> listEntries(Path directory, String namePattern) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> entry.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }

    /** Empties {@code directory}, which may be a mount point. */
    static void deleteContent(Path directory) throws IOException {
        for (Path entry : listEntries(directory, ".*")) {
            Directories.deleteRecursively(entry);
        }
    }

    static void copyContent(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        for (Path entry : listEntries(source, ".*")) {
            Path targetEntry = target.resolve(entry.getFileName());
            if (Files.isDirectory(entry)) {
                copyContent(entry, targetEntry);
            } else {
                Files.copy(entry, targetEntry);
            }
        }
    }

    /** Flips one bit in each 4 KiB block of the middle half of {@code file}, which spares its header and footer. */
    static void corruptBlocks(Path file, RandomGenerator random) throws IOException {
        long size = Files.size(file);
        try (var content = new RandomAccessFile(file.toFile(), "rw")) {
            for (long start = size / 4; start < size * 3 / 4; start += BLOCK_BYTES) {
                flipBit(content, random.nextLong(start, Math.min(start + BLOCK_BYTES, size * 3 / 4)), random);
            }
        }
    }

    /** Flips one bit near the start of a log segment: its end may be unused, and a damaged last frame is a torn write. */
    static void corruptLogSegment(Path file, RandomGenerator random) throws IOException {
        try (var content = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] head = new byte[(int) Math.min(content.length(), 2 * MAX_LOG_OFFSET)];
            content.readFully(head);
            int writtenLength = head.length;
            while (writtenLength > 0 && head[writtenLength - 1] == 0) {
                writtenLength--;
            }
            if (writtenLength >= 2) {
                flipBit(content, random.nextInt(writtenLength / 2), random);
            }
        }
    }

    private static void flipBit(RandomAccessFile content, long offset, RandomGenerator random) throws IOException {
        content.seek(offset);
        int value = content.read();
        content.seek(offset);
        content.write(value ^ (1 << random.nextInt(Byte.SIZE)));
    }
}
