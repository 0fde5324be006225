package io.rangeview.cli.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.client.stream.StreamPosition;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChangeOutputTest {
    private final StreamPosition position = StreamPosition.parseText("rangeview-changes-1 1 1 cursor");

    @TempDir
    Path directory;

    @Test
    void savesNoPositionUnlessTheOutputFileIsSynced() throws IOException {
        Path path = directory.resolve("changes.jsonl");
        var stream = new FileOutputStream(path.toFile());
        var output = new ChangeOutput(stream, path);
        var cursorFile = new CursorFile(directory.resolve("cursor"));
        stream.close();

        assertThatThrownBy(() -> output.savePosition(cursorFile, position)).isInstanceOf(SyncFailedException.class);
        assertThat(cursorFile.loadPosition()).isNull();
    }

    @Test
    void savesThePositionOfAnOutputThatCannotBeSynced() throws IOException {
        Path path = Path.of("/dev/null");
        var cursorFile = new CursorFile(directory.resolve("cursor"));
        try (var stream = new FileOutputStream(path.toFile())) {
            new ChangeOutput(stream, path).savePosition(cursorFile, position);
        }

        assertThat(cursorFile.loadPosition().formatText()).isEqualTo(position.formatText());
    }

    @Test
    void endsTheIncompleteLineOfAnEarlierRunOnce() throws IOException {
        Path path = Files.writeString(directory.resolve("changes.jsonl"), "{}\n{\"oper");
        for (int run = 0; run < 2; run++) {
            try (var stream = new FileOutputStream(path.toFile(), true)) {
                new ChangeOutput(stream, path).getStream().write(new byte[] {'{', '}', '\n'});
            }
        }

        assertThat(Files.readAllLines(path)).containsExactly("{}", "{\"oper", "{}", "{}");
    }
}
