package io.rangeview.storage.blob;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.blob.CollectionPolicy.FileUsage;
import io.rangeview.storage.rocks.RocksStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Frees the space of values that were overwritten or deleted. One thread calls it. It counts the referenced bytes of each
 * blob file, retires the files that have none, and rewrites those that {@link CollectionPolicy} selects. It has no durable
 * state: a file that a crash left without references is found by the next count.
 *
 * <p>Invariant: once a file's flush or relocation has ended, it gains no reference. So a count needs no snapshot, and a
 * record that is found unreferenced stays so.
 */
final class BlobCollector {
    private static final int REFERENCES_PER_SCAN = 16_384;
    private static final int COST_BYTES_PER_REFERENCE = 64;

    private final RocksStore database;
    private final BlobFiles files;
    private final ReferenceIndex index;
    private final CollectionSchedule schedule;
    private final LongConsumer pacer;
    private final long targetFileBytes;
    private final CollectionPolicy policy = new CollectionPolicy();
    private final AtomicLong relocatedBytes = new AtomicLong();
    private volatile long liveBytes;
    private boolean hasMovedInlineValues;

    BlobCollector(
            RocksStore database,
            BlobFiles files,
            ReferenceIndex index,
            CollectionSchedule schedule,
            LongConsumer pacer,
            long targetFileBytes) {
        this.database = database;
        this.files = files;
        this.index = index;
        this.schedule = schedule;
        this.pacer = pacer;
        this.targetFileBytes = targetFileBytes;
    }

    /** Does the work that is due. */
    void collectGarbage() {
        deleteUnreachableFiles();
        if (schedule.startCountIfDue(System.nanoTime())) {
            migrateInlineValues();
            List<FileUsage> liveUsages = new ArrayList<>();
            List<BlobFile> unreferencedFiles = new ArrayList<>();
            for (FileUsage usage : countLiveBytes()) {
                if (usage.liveBytes() > 0) {
                    liveUsages.add(usage);
                } else {
                    unreferencedFiles.add(usage.file());
                }
            }
            index.waitUntilDurable();
            retireFiles(unreferencedFiles);
            rewriteFiles(policy.selectFiles(liveUsages, targetFileBytes));
        }
    }

    /** Thread-safe. */
    BlobUsage getUsage() {
        return new BlobUsage(files.getByteCount(), liveBytes, relocatedBytes.get());
    }

    private List<FileUsage> countLiveBytes() {
        List<BlobFile> countedFiles = files.listCurrentFiles();
        // The newest of them gets its references from a flush that may still be running.
        index.waitUntilDurable();
        ReferenceCount count = new ReferenceCount();
        for (byte[] start = new byte[0]; start != null; ) {
            start = index.scanFrom(start, count::addReference);
            pacer.accept(start == null ? 0 : REFERENCES_PER_SCAN * COST_BYTES_PER_REFERENCE);
        }
        List<FileUsage> usages = countedFiles.stream()
                .map(file -> new FileUsage(file, count.liveBytesByFile.getOrDefault(file.number(), 0L)))
                .toList();
        liveBytes = usages.stream().mapToLong(FileUsage::liveBytes).sum();
        schedule.recordCount(count.referenceCount, liveBytes, System.nanoTime());
        return usages;
    }

    private void rewriteFiles(List<BlobFile> selectedFiles) {
        ArrayDeque<BlobFile> remainingFiles = new ArrayDeque<>(selectedFiles);
        while (!remainingFiles.isEmpty()) {
            List<BlobFile> copiedFiles = new ArrayList<>();
            try (BlobRelocator relocator = new BlobRelocator(files, index, pacer)) {
                while (!remainingFiles.isEmpty() && relocator.getByteCount() < targetFileBytes / 2) {
                    relocator.copyLiveRecords(remainingFiles.element());
                    copiedFiles.add(remainingFiles.remove());
                }
                relocator.commitRelocations();
                relocatedBytes.addAndGet(relocator.getByteCount());
            }
            retireFiles(copiedFiles);
        }
    }

    /** Moves the values of store format 1 out of RocksDB's own blob files, which it deletes when it compacts their keys. */
    private void migrateInlineValues() {
        if (database.getOwnBlobBytes() == 0) {
            return;
        }
        for (byte[] start = new byte[0]; start != null && !hasMovedInlineValues; ) {
            try (BlobRelocator relocator = new BlobRelocator(files, index, pacer)) {
                start = index.scanFrom(start, iterator -> {
                    relocator.copyInlineValue(iterator);
                    return relocator.getByteCount() < targetFileBytes;
                });
                relocator.commitRelocations();
            }
        }
        hasMovedInlineValues = true;
        database.compactAllFiles(Family.LARGE_CELLS);
        if (database.getOwnBlobBytes() > 0) {
            schedule.recordChanges(0, false);
        }
    }

    private void retireFiles(List<BlobFile> unreferencedFiles) {
        files.retireFiles(unreferencedFiles);
        deleteUnreachableFiles();
    }

    private void deleteUnreachableFiles() {
        files.removeUnreachableFiles().forEach(file -> file.deleteGradually(pacer));
    }

    private final class ReferenceCount {
        private final Map<Integer, Long> liveBytesByFile = new HashMap<>();
        private long referenceCount;

        /** Returns whether the scan goes on. A new iterator now and then releases the table files of the old one. */
        boolean addReference(StoreIterator iterator) {
            BlobReference reference = BlobReference.readFrom(iterator.borrowValue());
            if (reference != null) {
                BlobFile file = files.getFile(reference.fileNumber());
                if ((long) reference.offset() + reference.length() > file.byteCount()) {
                    throw new CorruptionException(file.path() + " is truncated to " + file.byteCount() + " bytes");
                }
                liveBytesByFile.merge(file.number(), (long) reference.length(), Long::sum);
            }
            referenceCount++;
            return referenceCount % REFERENCES_PER_SCAN != 0;
        }
    }
}
