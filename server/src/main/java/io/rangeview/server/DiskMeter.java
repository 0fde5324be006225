package io.rangeview.server;

import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.OperatingSystem;
import io.rangeview.server.directory.StartReserve;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures the data directory's volume on a thread of its own, so that its {@link DiskReservations} never block. Thread-safe. */
final class DiskMeter implements AutoCloseable {
    private static final long MIN_INTERVAL_MILLIS = 10;
    private static final long MAX_INTERVAL_MILLIS = 500;

    /** The next sample is due before writes at this rate could have taken the free space. */
    private static final long MAX_WRITTEN_BYTES_PER_MILLISECOND = 8 << 20;

    private final Path dataDirectory;
    private final LongSupplier freeBytesSupplier;
    private final DiskReservations reservations = new DiskReservations(this::getFreeBytes);
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-meter").daemon().factory());
    private volatile long freeBytes;
    private volatile int usedInodePercent;

    /** Blocks on the file system. */
    DiskMeter(Path dataDirectory, LongSupplier freeBytesSupplier) {
        this.dataDirectory = dataDirectory;
        this.freeBytesSupplier = freeBytesSupplier;
        measureVolume();
    }

    void startSampling() {
        var _ = sampler.scheduleWithFixedDelay(this::measureVolume, 1, 1, TimeUnit.SECONDS);
        var _ = sampler.scheduleWithFixedDelay(this::restoreStartReserve, 5, 5, TimeUnit.SECONDS);
        sampler.execute(this::sampleFreeBytes);
    }

    DiskReservations getReservations() {
        return reservations;
    }

    long getFreeBytes() {
        return freeBytes;
    }

    NodeStatus.DiskState getDiskState() {
        return new NodeStatus.DiskState(
                reservations.getVolumeBytes(),
                reservations.getAvailableBytes(DiskPriority.WRITE),
                reservations.getAvailableBytes(DiskPriority.BULK),
                reservations.getLevel(),
                reservations.hasIncompleteSalvage(),
                usedInodePercent);
    }

    /** Blocks on the file system. */
    void measureVolume() {
        freeBytes = freeBytesSupplier.getAsLong();
        usedInodePercent = OperatingSystem.readInodeUsage(dataDirectory).computeUsedPercent();
        reservations.setVolumeBytes(dataDirectory.toFile().getTotalSpace());
        reservations.setIncompleteSalvage(new StoreRecovery(dataDirectory).hasIncompleteSalvage());
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        sampler.close();
    }

    private void restoreStartReserve() {
        if (reservations.hasSpace(DiskPriority.BULK)) {
            new StartReserve(dataDirectory).createFileIfAbsent();
        }
    }

    private void sampleFreeBytes() {
        freeBytes = freeBytesSupplier.getAsLong();
        long delayMillis =
                Math.clamp(freeBytes / MAX_WRITTEN_BYTES_PER_MILLISECOND, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
        var _ = sampler.schedule(this::sampleFreeBytes, delayMillis, TimeUnit.MILLISECONDS);
    }
}
