package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.range.RangeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StartReserveTest {
    /** RocksDB's info log, options and manifest. */
    private static final long BYTES_PER_OPEN = 110 << 10;

    private static final int FILES_PER_OPEN = 4;

    @Test
    void growsWithTheNumberOfRangeStores(@TempDir Path dataDirectory) throws IOException {
        StartReserve reserve = new StartReserve(dataDirectory);
        reserve.createFileIfAbsent();
        int storeCount = 128;
        for (int index = 0; index < storeCount; index++) {
            Files.createDirectories(dataDirectory.resolve("base/ranges/" + index));
        }

        reserve.createFileIfAbsent();

        assertThat(Files.size(dataDirectory.resolve("start-reserve"))).isGreaterThan(storeCount * BYTES_PER_OPEN);
        assertThat(RangeDirectories.listEntries(dataDirectory.resolve("start-reserve-inodes")))
                .hasSizeGreaterThan(storeCount * FILES_PER_OPEN);
    }
}
