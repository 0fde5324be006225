package io.rangeview.server.directory;

import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests whether a data directory accepts a durable write like that of {@link FeatureVersionFile}. Thread-safe. */
public final class DiskProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

    private final Path file;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

    public DiskProbe(DataDirectory directory) {
        file = directory.getPath().resolve("disk-probe");
    }

    /** Callers share a pending write, so a hung disk blocks only one thread. */
    public synchronized CompletableFuture<Void> startWrite() {
        if (lastWrite.isDone()) {
            lastWrite = CompletableFuture.runAsync(
                    this::writeAndDeleteFile,
                    task -> Thread.ofPlatform().name("disk-probe").daemon().start(task));
        }
        return lastWrite;
    }

    private void writeAndDeleteFile() {
        try {
            DurableFiles.writeFile(file, new byte[1]);
            Files.delete(file);
        } catch (IOException exception) {
            LOGGER.warn("Cannot write {}: {}", file, exception.toString());
            throw new UncheckedIOException(exception);
        }
    }
}
