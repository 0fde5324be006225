package io.rangeview.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.cli.command.CommandException;
import io.rangeview.client.stream.StreamPosition;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The file that holds the position of {@code rangeview changes}. It is replaced atomically. */
final class CursorFile {
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Path path;
    private long lastSaveNanos = System.nanoTime();

    CursorFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    /** Returns null if the file is absent, or empty as after {@code mktemp}. */
    @Nullable
    StreamPosition loadPosition() throws IOException {
        String text = Files.exists(path) ? new String(Files.readAllBytes(path), UTF_8) : "";
        try {
            return text.isEmpty() ? null : StreamPosition.parseText(text);
        } catch (IllegalArgumentException failure) {
            throw new CommandException("cannot use " + path + " as the cursor file: " + failure.getMessage(), failure);
        }
    }

    boolean isSaveDue() {
        return System.nanoTime() - lastSaveNanos >= SAVE_INTERVAL_NANOS;
    }

    void savePosition(StreamPosition position) throws IOException {
        DurableFiles.writeUserFile(path, position.formatText().getBytes(UTF_8));
        lastSaveNanos = System.nanoTime();
    }
}
