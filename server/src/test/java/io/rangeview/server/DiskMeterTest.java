package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.space.DiskReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskMeterTest {
    @Test
    void subtractsTheSalvageReserveWhileASalvageIsIncomplete(@TempDir Path dataDirectory) throws IOException {
        Path marker = Files.createFile(
                Files.createDirectory(dataDirectory.resolve("set-aside-base-1")).resolve("incomplete-salvage"));
        long reserveBytes = Math.max(128L << 20, dataDirectory.toFile().getTotalSpace() / 20);
        assertThat(reserveBytes).isGreaterThan(DiskReservations.MIN_BULK_HEADROOM_BYTES);
        AtomicLong freeBytes = new AtomicLong(reserveBytes + 7);
        DiskMeter meter = new DiskMeter(dataDirectory, freeBytes::get);

        assertThat(meter.getDiskState().bulkBytes()).isEqualTo(7);
        assertThat(meter.getDiskState().hasIncompleteSalvage()).isTrue();

        freeBytes.set(reserveBytes - 1);
        meter.measureVolume();
        assertThat(meter.getDiskState().bulkBytes()).isEqualTo(-1);

        Files.delete(marker);
        meter.measureVolume();
        assertThat(meter.getDiskState().bulkBytes())
                .isEqualTo(freeBytes.get() - DiskReservations.MIN_BULK_HEADROOM_BYTES);
        assertThat(meter.getDiskState().hasIncompleteSalvage()).isFalse();
    }
}
