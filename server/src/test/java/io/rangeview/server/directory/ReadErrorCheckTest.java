package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class ReadErrorCheckTest {
    private static final Path STORE_DIRECTORY = Path.of("data/base");
    private static final int TABLE_FILE_BYTES = (3 << 20) + 123;
    private static final int LONG_OUTAGE_SECONDS = 3600;
    private static final int CANCELLATION_SECONDS = 2 * LONG_OUTAGE_SECONDS;

    private final List<Boolean> salvageModes = new ArrayList<>();
    private int elapsedSeconds;
    private int readErrorSeconds;
    private int probeErrorSeconds;
    private String readErrorMessage = FileErrors.EIO_MESSAGE;
    private String probeErrorMessage = FileErrors.EIO_MESSAGE;
    private boolean hasOtherMember = true;

    private final ReadErrorCheck check = new ReadErrorCheck(
            Path.of("data"), () -> hasOtherMember, () -> elapsedSeconds >= CANCELLATION_SECONDS, new FailingDisk());

    @Test
    void anErrorThatEndsIsNoDamage() {
        readErrorSeconds = ReadErrorCheck.ATTEMPT_COUNT - 1;

        assertThat(check.confirmDamage(createReadError())).isFalse();
    }

    @Test
    void anOutageOfTheVolumeIsNoDamageHoweverLong() {
        readErrorSeconds = LONG_OUTAGE_SECONDS;
        probeErrorSeconds = LONG_OUTAGE_SECONDS;

        assertThat(check.confirmDamage(createReadError())).isFalse();
    }

    @Test
    void aBadSectorIsDamageOnAFullDiskToo() {
        readErrorSeconds = Integer.MAX_VALUE;
        probeErrorSeconds = Integer.MAX_VALUE;
        probeErrorMessage = "No space left on device";

        assertThat(check.confirmDamage(createReadError())).isTrue();
    }

    @Test
    void aLastingMediumErrorIsDamage() {
        readErrorSeconds = Integer.MAX_VALUE;
        readErrorMessage = "No data available";

        assertThat(check.confirmDamage(createReadError())).isTrue();
    }

    @Test
    void aSoleNodeSetsNoDataAsideForAReadError() {
        hasOtherMember = false;
        readErrorSeconds = Integer.MAX_VALUE;

        assertThatThrownBy(() -> check.confirmDamage(createReadError().confineToStore(null)))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void aBadSectorInTheFeatureVersionSetsNoDataAside() {
        readErrorSeconds = Integer.MAX_VALUE;
        CorruptionException error =
                createReadError().confineToStore(null).markAsReadError(Path.of("data/feature-version"));

        assertThatThrownBy(() -> check.confirmDamage(error)).isInstanceOf(CancellationException.class);
    }

    @Test
    void offersToGiveUpABlockOnlyInTableAndBlobFiles() {
        assertThat(List.of("base/000012.sst", "base/cells-1.blob"))
                .allMatch(name -> ReadErrorCheck.describeRemedy(Path.of(name)).startsWith("To accept the loss"));
        assertThat(List.of("log/000000000001.segment", "base/MANIFEST-000005", "metadata", "identity"))
                .allMatch(name -> ReadErrorCheck.describeRemedy(Path.of(name)).startsWith("Do not replace it"));
    }

    @Test
    void aSalvageSkipsNothingForATransientError() {
        readErrorSeconds = 5;

        runSalvage();

        assertThat(salvageModes).containsExactly(false, false);
    }

    @Test
    void aSalvageSkipsABadSector() {
        readErrorSeconds = Integer.MAX_VALUE;

        runSalvage();

        assertThat(salvageModes).containsExactly(false, true);
    }

    @Test
    void theSalvageOfASoleNodeWaitsUntilTheFileIsReadable() {
        hasOtherMember = false;
        readErrorSeconds = LONG_OUTAGE_SECONDS;

        runSalvage();

        assertThat(salvageModes).containsExactly(false, false);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsACachedTableFileFromTheDevice(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("000012.sst"), new byte[TABLE_FILE_BYTES]);
        assumeTrue(
                List.of("ext4", "xfs").contains(Files.getFileStore(file).type()),
                "the file system must support direct I/O on a block device");
        var _ = Files.readAllBytes(file);
        long initialByteCount = getDeviceReadBytes();

        assertThat(confirmDamageOnLocalDisk(file)).isFalse();

        assertThat(getDeviceReadBytes() - initialByteCount)
                .as("bytes read from the device")
                .isGreaterThanOrEqualTo(TABLE_FILE_BYTES);
    }

    @Test
    void readableTableFilesOfAnyLengthAreNoDamage(@TempDir Path directory) throws IOException {
        for (int byteCount : List.of(0, 1, 4096, 1 << 20, TABLE_FILE_BYTES)) {
            Path file = Files.write(directory.resolve(byteCount + ".sst"), new byte[byteCount]);

            assertThat(confirmDamageOnLocalDisk(file)).isFalse();
        }
        assertThat(confirmDamageOnLocalDisk(directory.resolve("missing.sst"))).isFalse();
    }

    /** With a heap buffer, the JDK lost 1 MiB of native memory each time that a direct read followed a buffered one. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void repeatedChecksRetainNoNativeMemory(@TempDir Path directory) throws IOException {
        Path tableFile = Files.write(directory.resolve("000012.sst"), new byte[1 << 20]);
        Path blobFile = Files.write(directory.resolve("000013.blob"), new byte[1 << 20]);
        long initialByteCount = getResidentBytesOutsideHeap();

        for (int count = 0; count < 1000; count++) {
            assertThat(confirmDamageOnLocalDisk(tableFile) || confirmDamageOnLocalDisk(blobFile))
                    .isFalse();
        }

        assertThat(getResidentBytesOutsideHeap() - initialByteCount).isLessThan(500 << 20);
    }

    private static long getResidentBytesOutsideHeap() throws IOException {
        var status = new Properties();
        status.load(new StringReader(Files.readString(Path.of("/proc/self/status"))));
        return (Long.parseLong(status.getProperty("RssAnon").replace(" kB", "")) << 10)
                - Runtime.getRuntime().totalMemory();
    }

    private static boolean confirmDamageOnLocalDisk(Path file) {
        return new ReadErrorCheck(Path.of("data"), () -> true, () -> false)
                .confirmDamage(createReadError().markAsReadError(file));
    }

    private static long getDeviceReadBytes() throws IOException {
        var counters = new Properties();
        counters.load(new StringReader(Files.readString(Path.of("/proc/thread-self/io"))));
        return Long.parseLong(counters.getProperty("read_bytes"));
    }

    private void runSalvage() {
        check.runSalvage(STORE_DIRECTORY, skipsReadErrors -> {
            salvageModes.add(skipsReadErrors);
            if (!skipsReadErrors && elapsedSeconds < readErrorSeconds) {
                throw createReadError();
            }
            return 0;
        });
    }

    private static CorruptionException createReadError() {
        return new CorruptionException(FileErrors.EIO_MESSAGE)
                .confineToStore(STORE_DIRECTORY)
                .markAsReadError(STORE_DIRECTORY.resolve("000012.sst"));
    }

    /** Each file has two bytes, of which the second can be unreadable. */
    private final class FailingDisk implements ReadErrorCheck.Disk {
        @Override
        public int readChunk(Path file, long offset) throws IOException {
            if (offset == 1 && elapsedSeconds < readErrorSeconds) {
                throw new IOException(readErrorMessage);
            }
            return offset < 2 ? 1 : -1;
        }

        @Override
        public void probeDirectory(Path directory) throws IOException {
            if (elapsedSeconds < probeErrorSeconds) {
                throw new IOException(probeErrorMessage);
            }
        }

        @Override
        public void waitBeforeRetry() {
            elapsedSeconds++;
        }
    }
}
