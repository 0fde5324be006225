package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeStatus.ProcessState;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.Store;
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
        long reserveBytes = new StoreRecovery(dataDirectory).measureReservedBytes();
        assertThat(reserveBytes).isGreaterThan(Store.DISK_RESERVE_BYTES);
        AtomicLong freeBytes = new AtomicLong(reserveBytes + 7);
        DiskMeter meter = new DiskMeter(dataDirectory, freeBytes::get);

        assertThat(meter.measureUnreservedBytes()).isEqualTo(7);
        assertThat(meter.addDiskState(ProcessState.UNKNOWN)).isEqualTo(ProcessState.UNKNOWN.withDiskState(true, false));

        freeBytes.set(reserveBytes - 1);
        assertThat(meter.measureUnreservedBytes()).isZero();
        assertThat(meter.addDiskState(ProcessState.UNKNOWN)).isEqualTo(ProcessState.UNKNOWN.withDiskState(true, true));

        Files.delete(marker);
        assertThat(meter.measureUnreservedBytes()).isEqualTo(freeBytes.get() - Store.DISK_RESERVE_BYTES);
        assertThat(meter.addDiskState(ProcessState.UNKNOWN)).isEqualTo(ProcessState.UNKNOWN);
    }
}
