package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChecksummedFileTest {
    @TempDir
    Path directory;

    @Test
    void readsNullUntilWrittenAndThenTheLastContent() {
        DurableFile file = new ChecksummedFile(directory.resolve("metadata"));
        assertThat(file.read()).isNull();

        file.write(new byte[] {1, 2, 3});
        file.write(new byte[] {4});

        assertThat(new ChecksummedFile(directory.resolve("metadata")).read()).containsExactly(4);
    }

    @Test
    void reportsEveryFlippedByteAndTruncationAsCorruption() throws IOException {
        Path path = directory.resolve("metadata");
        DurableFile file = new ChecksummedFile(path);
        file.write(new byte[] {1, 2, 3});
        byte[] original = Files.readAllBytes(path);

        for (int offset = 0; offset < original.length; offset++) {
            byte[] damaged = original.clone();
            damaged[offset] ^= 0x10;
            Files.write(path, damaged);
            assertThatThrownBy(file::read).isInstanceOf(CorruptionException.class);
            Files.write(path, Arrays.copyOf(original, offset));
            assertThatThrownBy(file::read).isInstanceOf(CorruptionException.class);
        }
    }
}
