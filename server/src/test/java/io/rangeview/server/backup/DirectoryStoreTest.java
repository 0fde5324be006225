package io.rangeview.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryStoreTest {
    @TempDir
    Path location;

    @Test
    void failedWriteLeavesNoTemporaryFile() throws IOException {
        // A file cannot be renamed over a directory, so the write fails after it has created its temporary file.
        Files.createDirectories(location.resolve("data/checkpoint"));

        assertThatThrownBy(() -> new DirectoryStore().writeFile(location.toString(), "data/checkpoint", new byte[10]))
                .isInstanceOf(IOException.class);

        assertThat(location.resolve("data").toFile().list()).containsExactly("checkpoint");
    }

    @Test
    void findsFileByPrefixOrWholeName() throws IOException {
        var store = new DirectoryStore();
        assertThat(store.findFile(location.toString(), "changes", "a-")).isEmpty();
        store.writeFile(location.toString(), "changes/a-1", new byte[1]);
        store.writeFile(location.toString(), "changes/ab-2", new byte[2]);

        assertThat(store.findFile(location.toString(), "changes", "a-")).isEqualTo(Map.of("changes/a-1", 1L));
        assertThat(store.findFile(location.toString(), "changes", "ab-2")).isEqualTo(Map.of("changes/ab-2", 2L));
        assertThat(store.findFile(location.toString(), "changes", "b-")).isEmpty();
    }

    @Test
    void danglingLinkHidesNoFile() throws IOException {
        var store = new DirectoryStore();
        assertThat(store.listFiles(location.toString(), "backups")).isEmpty();
        store.writeFile(location.toString(), "backups/1.manifest", new byte[10]);
        Files.createSymbolicLink(location.resolve("backups/2.manifest"), location.resolve("unmounted"));

        assertThat(store.listFiles(location.toString(), "backups"))
                .containsOnlyKeys("backups/1.manifest", "backups/2.manifest")
                .containsEntry("backups/1.manifest", 10L);
    }
}
