package io.rangeview.storage.blob;

import io.rangeview.storage.Directories;
import io.rangeview.storage.Family;
import io.rangeview.storage.blob.CollectionPolicy.FileUsage;
import io.rangeview.storage.rocks.RocksStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Frees the space of values that were overwritten or deleted. One thread calls it. It counts the referenced bytes of each
 * blob file, retires the files that have none, and rewrites those that {@link CollectionPolicy} selects. It has no durable
 * state: a file that a crash left without references is found by the next count.
 *
 * <p>Invariant: a file is retired only if it is sealed, and a scan that began after the flush of its last new reference has
 * found or left none. So a scan needs no snapshot.
 */
final class BlobCollector {
    private final RocksStore database;
    private final BlobFiles files;
    private final ReferenceIndex index;
    private final CollectionSchedule schedule;
    private final LongConsumer pacer;
    private final long targetFileBytes;
    private final LongSupplier freeBytes;
    private final BlobRelocator relocator;
    private final CollectionPolicy policy = new CollectionPolicy();

    /** Sealed files by number, which are rewritten once no unflushed write refers to them. */
    private final Map<Integer, BlobFile> selectedFiles = new HashMap<>();

    private volatile long liveBytes;

    /** The relocator's total once it has copied the selected files, or 0 if none is selected. */
    private volatile long plannedRelocatedBytes;

    private long countedRangeDeletionCount;
    private boolean hasMovedInlineValues;

    /** Whether the previous round lacked the space for some candidates, so that its garbage limit still applies. */
    private boolean hasPostponedFiles;

    BlobCollector(
            RocksStore database,
            BlobFiles files,
            ReferenceIndex index,
            CollectionSchedule schedule,
            LongConsumer pacer,
            long targetFileBytes,
            LongSupplier freeBytes) {
        this.database = database;
        this.files = files;
        this.index = index;
        this.schedule = schedule;
        this.pacer = pacer;
        this.targetFileBytes = targetFileBytes;
        this.freeBytes = freeBytes;
        this.relocator = new BlobRelocator(files, index, pacer, targetFileBytes);
    }

    /** Does the work that is due. */
    void collectGarbage() {
        deleteUnreachableFiles();
        database.compactDeletedRanges(pacer, freeBytes);
        if (selectedFiles.isEmpty() && schedule.startCountIfDue(System.nanoTime())) {
            migrateInlineValues();
            selectFiles();
        }
        if (!selectedFiles.isEmpty() && selectedFiles.values().stream().noneMatch(this::hasUnflushedReferences)) {
            rewriteSelectedFiles();
        }
    }

    /** Makes the next {@link #collectGarbage} free nearly all garbage, whatever it costs. */
    void requestFullCollection() {
        database.requestFullCompaction();
        schedule.recordChanges(0, true);
        policy.requestLowLimit();
    }

    /** Thread-safe. */
    BlobUsage getUsage() {
        return new BlobUsage(files.getByteCount(), liveBytes, relocator.getRelocatedBytes());
    }

    /** Returns the bytes that the current round has yet to copy. Thread-safe. */
    long getPendingBytes() {
        return Math.max(0, plannedRelocatedBytes - relocator.getRelocatedBytes());
    }

    private void selectFiles() {
        long initialRangeDeletionCount = schedule.getRangeDeletionCount();
        List<BlobFile> countedFiles = new ArrayList<>(files.listCurrentFiles());
        // The newest of them gets its references from a flush that may still be running.
        index.waitUntilDurable();
        long countedFlushCount = index.getFlushCount();
        // The references to the file of a bulk write may still be unflushed.
        countedFiles.removeIf(file -> file.sharing().getFirstFlushNumber() > countedFlushCount);
        ReferenceCount count = countReferences();
        List<FileUsage> liveUsages = countedFiles.stream()
                .filter(count::hasReferences)
                .map(file -> new FileUsage(file, count.getLiveBytes(file)))
                .toList();
        liveBytes = liveUsages.stream().mapToLong(FileUsage::liveBytes).sum();
        // One value in a million cells must not excuse any amount of garbage.
        long duplicateBytes = Math.min(count.getDuplicateBytes(), liveBytes);
        schedule.recordCount(count.getReferenceCount(), liveBytes, duplicateBytes, System.nanoTime());
        long rangeDeletionCount = schedule.getRangeDeletionCount();
        // A deletion during the scan may be in this count or only in the next.
        boolean hasLostRange = rangeDeletionCount > countedRangeDeletionCount
                && (files.getGroups().findRangeHandler() != null || schedule.isInReclaimPeriod(System.nanoTime()));
        countedRangeDeletionCount = initialRangeDeletionCount;
        var context = new CollectionPolicy.Context(
                duplicateBytes, targetFileBytes, files.getGroups().getGroupCount(), hasLostRange || hasPostponedFiles);
        selectFilesThatFit(policy.selectFiles(liveUsages, context), count);
        countedFiles.stream().filter(file -> !count.hasReferences(file)).forEach(this::selectFile);

        // These need no second scan, and no free space for copies.
        List<BlobFile> unreferencedFiles = selectedFiles.values().stream()
                .filter(file -> !count.hasReferences(file) && file.sharing().getLastFlushNumber() <= countedFlushCount)
                .toList();
        unreferencedFiles.forEach(file -> selectedFiles.remove(file.number()));
        retireFiles(unreferencedFiles);
    }

    /**
     * A round frees its files only at its end, so its copies leave half of the free space to the Raft log and flushes. Its first file may
     * take all, because a full disk has only the {@linkplain BlobStore#computeCompactionReserveBytes reserve} for one file.
     */
    private void selectFilesThatFit(List<BlobFile> candidates, ReferenceCount count) {
        long availableBytes = freeBytes.getAsLong();
        long copiedBytes = 0;
        for (BlobFile file : candidates) {
            long maxBytes = selectedFiles.isEmpty() ? availableBytes : availableBytes / 2;
            if (copiedBytes + count.getLiveBytes(file) <= maxBytes) {
                copiedBytes += count.getLiveBytes(file);
                selectFile(file);
            }
        }
        plannedRelocatedBytes = relocator.getRelocatedBytes() + copiedBytes;
        hasPostponedFiles = selectedFiles.size() < candidates.size();
        if (hasPostponedFiles) {
            schedule.recordChanges(0, false);
        }
    }

    private void selectFile(BlobFile file) {
        file.sharing().sealFile();
        selectedFiles.put(file.number(), file);
    }

    private ReferenceCount countReferences() {
        ReferenceCount count = new ReferenceCount(files);
        for (byte[] start = new byte[0]; start != null; ) {
            start = index.scanFrom(start, pacer, iterator -> {
                count.addCell(iterator);
                return true;
            });
        }
        return count;
    }

    private boolean hasUnflushedReferences(BlobFile file) {
        return file.sharing().getLastFlushNumber() > index.getFlushCount();
    }

    /** After a failure, the next count selects files anew. */
    private void rewriteSelectedFiles() {
        Map<Integer, BlobFile> sourceFiles = Map.copyOf(selectedFiles);
        selectedFiles.clear();
        try {
            relocator.relocateCells(reference -> reference != null && sourceFiles.containsKey(reference.fileNumber()));
        } finally {
            plannedRelocatedBytes = 0;
        }
        retireFiles(sourceFiles.values());
    }

    /** Moves the values of store format 1 out of RocksDB's own blob files, which it deletes when it compacts their keys. */
    private void migrateInlineValues() {
        if (database.getOwnBlobBytes() == 0) {
            return;
        }
        if (!hasMovedInlineValues) {
            relocator.relocateCells(Objects::isNull);
            hasMovedInlineValues = true;
        }
        database.compactAllFiles(Family.LARGE_CELLS);
        if (database.getOwnBlobBytes() > 0) {
            schedule.recordChanges(0, false);
        }
    }

    /** The last scan may have seen deletions that a running flush has not made durable yet. */
    private void retireFiles(Collection<BlobFile> unreferencedFiles) {
        index.waitUntilDurable();
        files.retireFiles(unreferencedFiles);
        deleteUnreachableFiles();
    }

    private void deleteUnreachableFiles() {
        files.removeUnreachableFiles().forEach(file -> Directories.deleteGradually(file.path(), pacer));
    }
}
