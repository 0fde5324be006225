package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeStatus.ProcessState;
import io.rangeview.node.NodeStatus.View;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        assertThat(meter.addDiskState(ProcessState.UNKNOWN, List.of()))
                .isEqualTo(ProcessState.UNKNOWN.withDiskState(true, false));

        freeBytes.set(reserveBytes - 1);
        assertThat(meter.measureUnreservedBytes()).isZero();
        assertThat(meter.addDiskState(ProcessState.UNKNOWN, List.of()))
                .isEqualTo(ProcessState.UNKNOWN.withDiskState(true, true));

        Files.delete(marker);
        assertThat(meter.measureUnreservedBytes()).isEqualTo(freeBytes.get() - Store.DISK_RESERVE_BYTES);
        assertThat(meter.addDiskState(ProcessState.UNKNOWN, List.of())).isEqualTo(ProcessState.UNKNOWN);
    }

    @Test
    void reportsTheCompactionReserveOnlyBesideAnUnreadableViewRange(@TempDir Path dataDirectory) {
        DiskMeter meter = new DiskMeter(dataDirectory, () -> 2 * Store.DISK_RESERVE_BYTES);
        meter.recordViewFreeBytes(0);

        for (int heldRangeCount = 1; heldRangeCount <= 2; heldRangeCount++) {
            var view = new View(2, heldRangeCount, List.of(0), 0, 0, 0, List.of(), List.of(), 0);
            assertThat(meter.addDiskState(ProcessState.UNKNOWN, List.of(view)).isDiskReserveReached())
                    .isEqualTo(heldRangeCount == 2);
        }
    }
}
