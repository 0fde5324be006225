package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskMeterTest {
    @TempDir
    private Path deviceDirectory;

    @Test
    void reportsSectorsSinceThePreviousCallAsBytes() throws Exception {
        Path file = deviceDirectory.resolve("stat");
        Files.writeString(file, "      10        1      100        5       20        2     2000        7        0\n");
        var meter = new DiskMeter(deviceDirectory);
        Files.writeString(file, "      11        2      108        6       25        3     2024        9        0\n");

        assertThat(meter.takeUsage()).isEqualTo(new DiskUsage(4096, 12_288));
        assertThat(meter.takeUsage()).isEqualTo(new DiskUsage(0, 0));
    }

    @Test
    void namesAMissingDevice() {
        assertThatThrownBy(() -> new DiskMeter(deviceDirectory.resolve("sdz"))).hasMessageContaining("sdz");
    }
}
