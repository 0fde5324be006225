package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.WriteSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The flush of a store that is open for a salvage cannot create its table file. A child process runs it, because a hung flush cannot be ended. */
final class FailedSalvageFlushTest {
    private static final int TIMEOUT_SECONDS = 8;

    /** The child process. Directories take the names of the next table files. */
    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        TableFiles files = new TableFiles(directory, RocksOptions.Role.VIEW);
        for (int number = 1; number < 100; number++) {
            Files.createDirectory(directory.resolve("%06d.sst".formatted(number)));
        }
        if (Boolean.parseBoolean(arguments[1])) {
            // RocksDB keeps writing to the unlinked file, so this one gets no further line.
            Files.delete(directory.resolve("LOG"));
            Files.writeString(directory.resolve("LOG"), "[ERROR] Waiting after background flush error: IO err");
        }
        WriteSet writes = new WriteSet();
        writes.put(Family.STATE, new byte[32], new byte[1]);
        System.out.println("flushing");
        try {
            files.removeFiles(List.of(), writes);
        } catch (StorageException failure) {
            System.out.println("failed; isDiskFull=" + FileErrors.isDiskFull(failure));
        }
        Runtime.getRuntime().halt(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushReportsItsFailure(boolean isLogTruncated, @TempDir Path directory)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailedSalvageFlushTest.class.getName(),
                        directory.resolve("view").toString(),
                        String.valueOf(isLogTruncated))
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.lines().anyMatch("flushing"::equals))
                    .as("the store has opened")
                    .isTrue();
            assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .as("the flush has ended")
                    .isTrue();
            assertThat(output.lines()).contains("failed; isDiskFull=" + isLogTruncated);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
