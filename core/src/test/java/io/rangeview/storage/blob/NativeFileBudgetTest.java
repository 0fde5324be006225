package io.rangeview.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NativeFileBudgetTest {
    @Test
    void fileBeyondTheBudgetIsReadWithoutRetainingADescriptor(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("cells-1.blob"), new byte[] {1, 2, 3});
        Semaphore permits = new Semaphore(1);
        try (NativeFile retainedFile = new NativeFile(path, permits);
                NativeFile reopenedFile = new NativeFile(path, permits)) {
            assertThat(new ReadBuffers().readBytes(reopenedFile, 1, 2)).containsExactly(2, 3);

            // Only an open descriptor can still read a deleted file.
            Files.delete(path);

            assertThat(new ReadBuffers().readBytes(retainedFile, 1, 2)).containsExactly(2, 3);
            assertThatThrownBy(() -> new ReadBuffers().readBytes(reopenedFile, 1, 2))
                    .hasMessageContaining("cannot open");
        }
        assertThat(permits.availablePermits()).isOne();
    }
}
