package io.rangeview.cli.transfer;

import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Json;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** A JSON file from which an interrupted import or export continues. It is replaced atomically. */
final class CheckpointFile {
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

    /** The first component of every state. */
    private static final String CONTENT_PREFIX = "{\"identity\":";

    private final Path path;
    private long lastSaveNanos = System.nanoTime();

    /** Refuses a {@code path} that holds anything else, because it will be replaced and deleted. */
    CheckpointFile(Path path) throws IOException {
        this.path = path;
        if (Files.exists(path)) {
            byte[] prefix = CONTENT_PREFIX.getBytes(StandardCharsets.UTF_8);
            try (InputStream input = Files.newInputStream(path)) {
                if (!Arrays.equals(input.readNBytes(prefix.length), prefix)) {
                    throw new TransferException(path + " exists, and is not a checkpoint");
                }
            }
        }
    }

    boolean isSaveDue() {
        return System.nanoTime() - lastSaveNanos >= SAVE_INTERVAL.toNanos();
    }

    void saveState(Object state) throws IOException {
        DurableFiles.writeUserFile(path, Json.encode(state));
        lastSaveNanos = System.nanoTime();
    }

    <T> T loadState(Class<T> type) throws IOException {
        if (!Files.exists(path)) {
            throw new TransferException("there is no checkpoint " + path + "; run the command without --resume");
        }
        try {
            return Json.decode(Files.readAllBytes(path), type);
        } catch (DecodingException failure) {
            throw new TransferException(
                    path + " is not a checkpoint of this command; run it without --resume", failure);
        }
    }

    void deleteFile() throws IOException {
        if (Files.exists(path)) {
            Files.delete(path);
        }
    }
}
