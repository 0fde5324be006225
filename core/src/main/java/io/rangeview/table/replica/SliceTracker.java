package io.rangeview.table.replica;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.slice.SliceDigests;
import io.rangeview.table.slice.SliceSizing;
import io.rangeview.table.slice.StoredSlices;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica's {@link SliceDigests} at its applied index, on the event loop. It loads the {@link StoredSlices} first. As the range is
 * written, it samples the tables' sizes, and gives a table that has outgrown its slices new ones by a paced scan of its small cells. A
 * failure leaves the slices as they were.
 */
final class SliceTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(SliceTracker.class);

    /** The sizes are sampled once the change log has doubled, within these bounds. */
    private static final int MIN_SAMPLING_INTERVAL_BYTES = 256 << 10;

    private static final int MAX_SAMPLING_INTERVAL_BYTES = 64 << 20;

    /** A table gets new slices once it has grown by this factor, so all its scans together read at most 4/3 of its size. */
    private static final int REFILL_GROWTH_FACTOR = 4;

    /** The slices are stored once the change log has grown by this multiple of their size. */
    private static final int STORAGE_INTERVAL_FACTOR = 16;

    /** Changed slices are also stored after this time, because loading them needs the change log since. */
    private static final long MAX_STORAGE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final ReplicaEnvironment environment;
    private final BaseReplica replica;
    private final SliceDigests digests;

    /** Null unless a worker computes digests at an earlier index. Then the deltas since. */
    private @Nullable SliceDigests laterDeltas;

    private boolean isBusy;
    private boolean isLoaded;
    private boolean hasUnstoredTables;

    /** The size of the change log, with its trimmed records, at the last sampling. */
    private long sampledLogBytes;

    private long storedLogBytes;
    private long storedNanos;

    SliceTracker(ReplicaEnvironment environment, BaseReplica replica) {
        this.environment = environment;
        this.replica = replica;
        this.digests = new SliceDigests(replica.getKeyspace());
    }

    SliceDigests getDigests() {
        return digests;
    }

    /** Drops slices that did not match. The next sampling replaces them. */
    void removeTable(int tableId) {
        digests.removeTables(otherId -> otherId == tableId);
    }

    void addRecord(ChangeLogRecord record) {
        if (digests.isEmpty() && laterDeltas == null) {
            return;
        }
        for (int index = 0; index < record.entries().size(); index++) {
            digests.addEntry(record.entries().get(index), 1);
            if (laterDeltas != null) {
                laterDeltas.addEntry(record.entries().get(index), 1);
            }
        }
    }

    void handleTick() {
        long logBytes = replica.getChangeLogExtent().byteCount();
        long samplingBytes = Math.clamp(sampledLogBytes, MIN_SAMPLING_INTERVAL_BYTES, MAX_SAMPLING_INTERVAL_BYTES);
        boolean isSamplingDue =
                logBytes - sampledLogBytes >= environment.faults().getChunkSize((int) samplingBytes);
        if (isSamplingDue && !isBusy && !replica.isDamaged()) {
            isBusy = true;
            if (isLoaded) {
                sampledLogBytes = logBytes;
                sampleSizes();
            } else {
                isLoaded = true;
                loadSlices();
            }
        }
        if (isStorageDue(logBytes)) {
            storeSlices(logBytes);
        }
    }

    private boolean isStorageDue(long logBytes) {
        return !digests.isEmpty()
                && environment.getMetadata().features().activeVersion() >= FeatureVersions.DATA_PATH
                && (hasUnstoredTables
                        || (logBytes > storedLogBytes
                                && (logBytes - storedLogBytes >= STORAGE_INTERVAL_FACTOR * digests.countBytes()
                                        || environment.runtime().getNowNanos() - storedNanos
                                                >= MAX_STORAGE_INTERVAL_NANOS)));
    }

    /** Needs no flush: a crash rewinds the record together with the rows. */
    private void storeSlices(long logBytes) {
        hasUnstoredTables = false;
        storedLogBytes = logBytes;
        storedNanos = environment.runtime().getNowNanos();
        removeDroppedTables();
        StoredSlices record = new StoredSlices(replica.getAppliedIndex(), digests.copyDigests());
        WriteBarrier barrier = replica.getMember().getBarrier();
        barrier.beginTask();
        environment
                .runtime()
                .backgroundWorkers()
                .run(
                        () -> {
                            WriteSet writes = new WriteSet();
                            record.writeRecord(replica.getKeyspace(), writes);
                            replica.getStore().write(writes);
                        },
                        barrier::endTask);
    }

    private void removeDroppedTables() {
        digests.removeTables(tableId -> replica.getSchema().findBaseTable(tableId) == null);
    }

    private void loadSlices() {
        runTask(
                () -> Optional.ofNullable(StoredSlices.loadRecord(replica.getStore(), replica.getKeyspace())),
                stored -> startFill(stored.digests(), scan -> {
                    stored.replayChangeLog(scan.getChangeLog(), scan.getState());
                    return false;
                }));
    }

    private void sampleSizes() {
        removeDroppedTables();
        // A seal adds rows without deltas.
        List<Integer> tableIds = replica.getSchema().listSchemaTableIds().stream()
                .filter(tableId -> !replica.getSchema().isStaged(tableId))
                .toList();
        int sliceBytes = environment.faults().getChunkSize(SliceSizing.SLICE_BYTES);
        runTask(
                () -> {
                    Map<Integer, Integer> sliceCounts = new HashMap<>();
                    tableIds.forEach(tableId -> sliceCounts.put(
                            tableId,
                            SliceSizing.selectSliceCount(
                                    replica.getStore(), replica.getKeyspace(), tableId, sliceBytes)));
                    return Optional.of(sliceCounts);
                },
                this::fillGrownTables);
    }

    private void fillGrownTables(Map<Integer, Integer> sliceCountsByTableId) {
        SliceDigests filled = new SliceDigests(replica.getKeyspace());
        sliceCountsByTableId.forEach((tableId, sliceCount) -> {
            if (sliceCount > 0 && sliceCount >= REFILL_GROWTH_FACTOR * digests.getSliceCount(tableId)) {
                filled.addTable(tableId, sliceCount);
            }
        });
        if (filled.isEmpty()) {
            isBusy = false;
            return;
        }
        RangeScan.RowVisitor visitor = (key, record, _, _) -> filled.addDelta(key, Hashes.hashRow(key, record));
        startFill(
                filled,
                scan -> scan.skipLargeCells()
                        .limitToTables(filled.listTableIds())
                        .scanChunk(ChunkSource.CHUNK_BYTES, visitor));
    }

    /**
     * Runs {@code step} on a new snapshot until it returns false, and then installs {@code filled}, which must have the digests of that snapshot.
     * The snapshot may have entries after the applied index, which {@link #laterDeltas} gets too.
     */
    private void startFill(SliceDigests filled, Predicate<RangeScan> step) {
        laterDeltas = filled.copyLayout();
        long startIndex = replica.getAppliedIndex();
        runTask(() -> openScan(filled, startIndex), opened -> continueFill(opened, filled, step));
    }

    private Optional<OpenedScan> openScan(SliceDigests filled, long startIndex) {
        Optional<RangeScan> opened = RangeScan.open(replica.getStore(), replica.getKeyspace());
        try {
            SliceDigests corrections = filled.copyLayout();
            if (opened.isPresent() && corrections.addEntries(opened.get().getChangeLog(), startIndex, -1)) {
                return Optional.of(new OpenedScan(opened.get(), corrections));
            }
        } catch (RuntimeException failure) {
            opened.ifPresent(RangeScan::close);
            throw failure;
        }
        opened.ifPresent(RangeScan::close);
        return Optional.empty();
    }

    /** @param corrections the negated deltas of the entries that both {@code scan} and {@link #laterDeltas} have */
    private record OpenedScan(RangeScan scan, SliceDigests corrections) {}

    private void continueFill(OpenedScan opened, SliceDigests filled, Predicate<RangeScan> step) {
        RangeScan scan = opened.scan();
        long startBytes = scan.getScannedBytes();
        environment.runtime().backgroundWorkers().submit(() -> CheckedRead.run(() -> step.test(scan)), hasMore -> {
            if (Boolean.TRUE.equals(hasMore.value()) && !replica.isClosed()) {
                environment
                        .maintenanceBudget()
                        .paceRead(
                                MaintenancePriority.SCRUB,
                                scan.getScannedBytes() - startBytes,
                                0,
                                () -> continueFill(opened, filled, step));
                return;
            }
            scan.close();
            if (Boolean.FALSE.equals(hasMore.value()) && laterDeltas != null) {
                filled.putSums(filled, opened.corrections());
                digests.putSums(filled, laterDeltas);
                hasUnstoredTables = true;
                filled.listTableIds()
                        .forEach(tableId -> LOGGER.info(
                                "Range {}: table {} has digests of {} slices",
                                replica.getRange(),
                                tableId,
                                filled.getSliceCount(tableId)));
            }
            finishWork();
        });
    }

    /** Runs {@code task} on a worker, and ends the current work unless it has a result for {@code next}. */
    private <T> void runTask(Supplier<Optional<T>> task, Consumer<T> next) {
        environment.runtime().backgroundWorkers().submit(() -> CheckedRead.run(task), read -> {
            Optional<T> result = read.value() == null ? Optional.empty() : read.value();
            result.ifPresentOrElse(next, this::finishWork);
        });
    }

    private void finishWork() {
        laterDeltas = null;
        isBusy = false;
    }
}
