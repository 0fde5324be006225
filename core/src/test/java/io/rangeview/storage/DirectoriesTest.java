package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoriesTest {
    /** RocksDB deletes its trash files concurrently. */
    @Test
    void gradualDeletionSkipsAFileThatIsGone(@TempDir Path directory) throws IOException {
        List<Path> files = List.of(directory.resolve("1.sst.trash"), Files.createFile(directory.resolve("2.sst")));

        files.forEach(file -> Directories.deleteGradually(file, _ -> {}));

        assertThat(directory).isEmptyDirectory();
    }
}
