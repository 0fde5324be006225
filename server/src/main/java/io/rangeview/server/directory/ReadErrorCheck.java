package io.rangeview.server.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.tablet.TabletTier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a {@linkplain CorruptionException#isReadError read error} is damage. All methods block.
 *
 * <p>Invariant: a node gives up stored data for a read error only at a <em>bad sector</em>, which fails {@link #ATTEMPT_COUNT} reads in a
 * row while a new file in its directory can be written and read, and only if the cluster has another member.
 */
public final class ReadErrorCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadErrorCheck.class);

    /** One second apart. */
    static final int ATTEMPT_COUNT = 10;

    private static final int ATTEMPTS_PER_WARNING = 60;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int PROBE_BYTES = 4096;

    /** The operations that a test replaces. */
    interface Disk {
        /** Returns the number of bytes read, or -1 at the end of {@code file}. */
        int readChunk(Path file, long offset) throws IOException;

        /** Writes, syncs and reads a temporary file. */
        void probeDirectory(Path directory) throws IOException;

        void waitBeforeRetry();
    }

    /** One attempt to copy a damaged store. */
    interface Salvage<T> {
        /** Throws the first read error unless {@code skipsReadErrors}. */
        T copyStore(boolean skipsReadErrors);
    }

    private final Path dataDirectory;
    private final BooleanSupplier hasOtherMember;
    private final BooleanSupplier isCancelled;
    private final Disk disk;

    /** Once {@code isCancelled} is true, the methods throw {@link CancellationException}. */
    public ReadErrorCheck(Path dataDirectory, BooleanSupplier hasOtherMember, BooleanSupplier isCancelled) {
        this(dataDirectory, hasOtherMember, isCancelled, new LocalDisk());
    }

    ReadErrorCheck(Path dataDirectory, BooleanSupplier hasOtherMember, BooleanSupplier isCancelled, Disk disk) {
        this.dataDirectory = dataDirectory;
        this.hasOtherMember = hasOtherMember;
        this.isCancelled = isCancelled;
        this.disk = disk;
    }

    /**
     * Returns true if the node must treat {@code error} as damage, or false once the file is readable. A damaged store needs no other
     * member, because its salvage decides what is given up.
     */
    public boolean confirmDamage(CorruptionException error) {
        return awaitBadSector(error, () -> error.getStoreDirectory() != null || hasOtherMember.getAsBoolean());
    }

    /** Returns after at least one retry interval, once the file of {@code error} is readable. */
    public void waitUntilReadable(CorruptionException error) {
        waitBeforeRetry();
        var _ = awaitBadSector(error, () -> false);
    }

    /** Repeats {@code salvage} until it meets no read error in {@code storeDirectory}, or may skip those. */
    <T> T runSalvage(Path storeDirectory, Salvage<T> salvage) {
        while (true) {
            try {
                return salvage.copyStore(false);
            } catch (CorruptionException error) {
                if (!error.isReadError() || !storeDirectory.equals(error.getStoreDirectory())) {
                    throw error;
                }
                LOGGER.warn("A salvage starts again after a read error: {}", error.getMessage());
                if (awaitBadSector(error, hasOtherMember)) {
                    return salvage.copyStore(true);
                }
                waitBeforeRetry();
            }
        }
    }

    /** Returns false once each byte is readable. Without {@code acceptsBadSector} it returns nothing else. */
    private boolean awaitBadSector(CorruptionException error, BooleanSupplier acceptsBadSector) {
        Path directory = Objects.requireNonNullElse(error.getStoreDirectory(), dataDirectory.resolve("log"));
        Path unreadableFile = error.getUnreadableFile();
        for (Path file : unreadableFile == null ? RangeDirectories.listEntries(directory) : List.of(unreadableFile)) {
            if (!Files.isDirectory(file) && awaitBadSector(file, acceptsBadSector)) {
                return true;
            }
        }
        return false;
    }

    private boolean awaitBadSector(Path file, BooleanSupplier acceptsBadSector) {
        long offset = 0;
        long failureCount = 0;
        int isolatedFailureCount = 0;
        while (true) {
            checkNotCancelled();
            try {
                int byteCount = disk.readChunk(file, offset);
                if (byteCount < 0) {
                    return false;
                }
                offset += byteCount;
                isolatedFailureCount = 0;
            } catch (NoSuchFileException _) {
                return false;
            } catch (IOException failure) {
                if (!FileErrors.isReadError(failure)) {
                    throw new UncheckedIOException("cannot read " + file + ": " + failure, failure);
                }
                isolatedFailureCount = isDirectoryUsable(file) ? isolatedFailureCount + 1 : 0;
                // A node that sets its data aside keeps its feature version file, so that would not end the error.
                if (isolatedFailureCount >= ATTEMPT_COUNT
                        && !file.endsWith(FeatureVersionFile.NAME)
                        && acceptsBadSector.getAsBoolean()) {
                    return true;
                }
                if (failureCount++ % ATTEMPTS_PER_WARNING == 0) {
                    LOGGER.warn("Waiting until {} is readable at offset {}. {}", file, offset, describeRemedy(file));
                }
                waitBeforeRetry();
            }
        }
    }

    /** Only table, tablet and blob files confine a zeroed block to its rows. In a log segment or manifest, it makes the node set all data aside. */
    static String describeRemedy(Path file) {
        String name = String.valueOf(file.getFileName());
        String remedy = name.endsWith(".sst") || name.endsWith(".blob") || TabletTier.isFileName(name)
                ? "To accept the loss of the rows in a bad sector"
                : "Do not replace it with a copy that lacks a block, which can cost all rows of this node. If it has a bad sector";
        return remedy + ", follow 'An empty, old or damaged disk' in docs/operations.md";
    }

    /** A full disk prevents the probe, but is no sign that the device has failed. */
    private boolean isDirectoryUsable(Path file) {
        try {
            disk.probeDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
            return true;
        } catch (IOException failure) {
            return FileErrors.isDiskFull(failure);
        }
    }

    private void waitBeforeRetry() {
        checkNotCancelled();
        disk.waitBeforeRetry();
    }

    private void checkNotCancelled() {
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException("the node is stopping");
        }
    }

    private static final class LocalDisk implements Disk {
        /** Reads a table or tablet file with direct I/O, as a compaction does, because the page cache can hide a bad sector. */
        @Override
        public int readChunk(Path file, long offset) throws IOException {
            if (file.toString().endsWith(".sst") || TabletTier.isFileName(String.valueOf(file.getFileName()))) {
                try {
                    return readChunkWithOption(file, offset, OperatingSystem.getDirectOption());
                } catch (IOException | UnsupportedOperationException | ReflectiveOperationException failure) {
                    if (failure instanceof IOException ioFailure && FileErrors.isReadError(ioFailure)) {
                        throw ioFailure;
                    }
                    // The runtime or file system has no direct I/O, or offset is the unaligned end of the file.
                }
            }
            return readChunkWithOption(file, offset, READ);
        }

        /** Opens {@code file} for each chunk, so that the operator can replace it. */
        private static int readChunkWithOption(Path file, long offset, OpenOption option) throws IOException {
            try (FileChannel channel = FileChannel.open(file, option);
                    Arena arena = Arena.ofConfined()) {
                // For a heap buffer, JDK 25 replaces its cached native buffer by an aligned one, and does not free it.
                return channel.read(arena.allocate(CHUNK_BYTES, CHUNK_BYTES).asByteBuffer(), offset);
            }
        }

        @Override
        public void probeDirectory(Path directory) throws IOException {
            try (FileChannel channel =
                    FileChannel.open(directory.resolve("read-probe"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
                channel.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                channel.force(true);
                channel.read(ByteBuffer.allocate(PROBE_BYTES), 0);
            }
        }

        @Override
        public void waitBeforeRetry() {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
    }
}
