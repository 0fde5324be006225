package io.rangeview.bench.report;

import io.rangeview.bench.history.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the traffic of a Linux block device, from the counters that the kernel's {@code Documentation/block/stat.rst} describes. A
 * process's {@code /proc/PID/io} also counts pages that are overwritten or deleted before they reach the device.
 */
public final class DiskMeter {
    private static final int READ_SECTORS_INDEX = 2;
    private static final int WRITTEN_SECTORS_INDEX = 6;

    /** The counters' unit, whatever the device's own sector size. */
    private static final int SECTOR_BYTES = 512;

    private final Path statisticsFile;
    private DiskUsage previousTotals;

    /** {@code deviceDirectory} is the device's directory in sysfs. */
    public DiskMeter(Path deviceDirectory) {
        this.statisticsFile = deviceDirectory.resolve("stat");
        this.previousTotals = readTotals();
    }

    /** Returns the usage since the last call or the construction. */
    public DiskUsage takeUsage() {
        DiskUsage startTotals = previousTotals;
        previousTotals = readTotals();
        return new DiskUsage(
                previousTotals.readBytes() - startTotals.readBytes(),
                previousTotals.writtenBytes() - startTotals.writtenBytes());
    }

    private DiskUsage readTotals() {
        try {
            String[] counters = Files.readString(statisticsFile).strip().split(" +", -1);
            return new DiskUsage(
                    Long.parseLong(counters[READ_SECTORS_INDEX]) * SECTOR_BYTES,
                    Long.parseLong(counters[WRITTEN_SECTORS_INDEX]) * SECTOR_BYTES);
        } catch (IOException exception) {
            throw new WorkloadException("cannot read the block device's counters", exception);
        }
    }
}
