package io.rangeview.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.protocol.codec.FrameCompression;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A JVM in which Snappy's native library cannot be loaded, as if the temporary directory were mounted noexec. */
final class UnavailableSnappyTest {
    /** The child process. */
    static void main() {
        System.out.println(FrameCompression.listAlgorithms());
    }

    @Test
    void onlyLz4IsOffered() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dorg.xerial.snappy.use.systemlib=true",
                        "-Djava.library.path=",
                        "-cp",
                        System.getProperty("java.class.path"),
                        UnavailableSnappyTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("[lz4]");
        assertThat(process.waitFor()).isZero();
    }
}
