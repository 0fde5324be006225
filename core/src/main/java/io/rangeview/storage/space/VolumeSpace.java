package io.rangeview.storage.space;

import io.rangeview.runtime.OperatingSystem;
import java.nio.file.Path;

/** Reads the free space of a volume. It blocks on the file system. */
public final class VolumeSpace {
    /** For the files of the flushes, compactions and log segments that are being written. */
    private static final long MIN_FREE_INODE_COUNT = 256;

    private VolumeSpace() {}

    /** Returns the bytes that new files in {@code directory} can take. A volume that is nearly out of inodes counts as full. */
    public static long readUsableBytes(Path directory) {
        return OperatingSystem.readInodeUsage(directory).freeCount() < MIN_FREE_INODE_COUNT
                ? 0
                : directory.toFile().getUsableSpace();
    }
}
