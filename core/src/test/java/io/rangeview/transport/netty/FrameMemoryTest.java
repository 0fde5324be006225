package io.rangeview.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The arrays that connections keep between frames, in a JVM with the heap of the smallest node. */
class FrameMemoryTest {
    private static final int WRITER_COUNT = 48;
    private static final int PAYLOAD_BYTES = 2_800_000;

    @Test
    void idleConnectionsOfASmallNodeKeepNoLargeArrays() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx168m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeFrameExchange.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Runs out of heap if the writers and the readers keep arrays of the size of the payload. */
    static final class LargeFrameExchange {
        private LargeFrameExchange() {}

        public static void main(String[] arguments) {
            byte[] payload = new byte[PAYLOAD_BYTES];
            List<Object> buffers = new ArrayList<>();
            for (int index = 0; index < WRITER_COUNT; index++) {
                var writer = new FrameWriter();
                var reader = new FrameReader();
                writer.appendFrame(0, target -> target.writeRaw(payload));
                writer.drainTo(reader);
                assertThat(requireNonNull(reader.readFrame(Transport.MAX_MESSAGE_BYTES))
                                .getRemaining())
                        .isEqualTo(PAYLOAD_BYTES + 1);
                buffers.add(writer);
                buffers.add(reader);
            }
            assertThat(buffers).hasSize(2 * WRITER_COUNT);
        }
    }
}
