package io.rangeview.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import io.rangeview.storage.range.RangeDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The file {@code damaged} of a store: the reason for the operator, and then one line for each damaged table file.
 *
 * @param tableFileNames empty if the damage is elsewhere
 */
public record DamageMark(String reason, List<String> tableFileNames) {
    private static final String FILE_NAME_SEPARATOR = "\ndamaged table file: ";

    static DamageMark readMark(Path storeDirectory) throws IOException {
        String text = new String(Files.readAllBytes(storeDirectory.resolve(RangeDirectories.DAMAGED_FILE)), UTF_8);
        List<String> fields = List.of(text.split(FILE_NAME_SEPARATOR, -1));
        return new DamageMark(fields.getFirst(), fields.subList(1, fields.size()));
    }

    /** Records durably that the next start must replace or salvage the store, which may still be open. */
    public void writeMark(Path storeDirectory) {
        StringBuilder text = new StringBuilder(reason);
        tableFileNames.forEach(name -> text.append(FILE_NAME_SEPARATOR).append(name));
        try {
            Directories.createDurably(storeDirectory);
            DurableFiles.writeFile(
                    storeDirectory.resolve(RangeDirectories.DAMAGED_FILE),
                    text.toString().getBytes(UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot mark " + storeDirectory + " as damaged: " + exception, exception);
        }
    }
}
