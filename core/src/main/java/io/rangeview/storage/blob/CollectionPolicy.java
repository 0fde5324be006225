package io.rangeview.storage.blob;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses the blob files to rewrite: those that free the most for each byte that is copied. A young file ranks lower, because
 * more of its records are about to be overwritten anyway.
 *
 * <p>Tolerating less garbage means more copying for each write, so the limit is low only after the store has shrunk.
 */
final class CollectionPolicy {
    static final double MAX_GARBAGE_PER_LIVE_BYTE = 0.22;
    static final double MAX_GARBAGE_PER_LIVE_BYTE_AFTER_SHRINKING = 0.02;

    /** A view row that returns to this node finds its old record, so sharing spends a part of its savings on garbage. */
    private static final double MAX_GARBAGE_PER_DUPLICATE_BYTE = 0.3;

    /** A file above this ratio, as an abandoned snapshot leaves it, is cheap to rewrite, so the lower limit always applies to it. */
    private static final int CHEAP_REWRITE_GARBAGE_PER_LIVE_BYTE = 9;

    private static final double SHRUNK_FRACTION = 0.9;
    private static final int MIN_MERGED_FILE_COUNT = 32;
    private static final int TARGET_MAX_FILE_COUNT = 4096;
    private static final long MIN_FILE_BYTES = 64 << 10;

    /** After the deletion of a range, this fraction of the new garbage may stay, and any whose removal would copy too much. */
    private static final double KEPT_DELETED_FRACTION = 0.02;

    private static final int MAX_COPIED_BYTES_PER_DELETED_BYTE = 32;

    private long peakLiveBytes;
    private long remainingGarbageBytes;

    /**
     * @param duplicateBytes what the sharing of live records saves
     * @param groupCount the number of {@link FileGroups} besides the common one
     * @param hasLostRange whether a range was deleted since the previous selection, or files of that selection were postponed
     */
    record Context(long duplicateBytes, long targetFileBytes, int groupCount, boolean hasLostRange) {}

    /** {@code liveBytes} is the size of the records in {@code file} that have a reference. */
    record FileUsage(BlobFile file, long liveBytes) {
        long getGarbageBytes() {
            return file.byteCount() - liveBytes;
        }

        double computePriority(int newestFileNumber) {
            return Math.sqrt(newestFileNumber - file.number() + 1.0) * getGarbageBytes() / Math.max(liveBytes, 1);
        }
    }

    /** Makes the next selection tolerate as little garbage as after the store has shrunk. */
    void requestLowLimit() {
        peakLiveBytes = Long.MAX_VALUE;
    }

    /** Returns the files to rewrite, highest priority first. All of {@code usages} have live records. */
    List<BlobFile> selectFiles(List<FileUsage> usages, Context context) {
        List<BlobFile> files = usages.stream().map(FileUsage::file).toList();
        return Stream.concat(selectSparseFiles(usages, context).stream(), selectSmallFiles(files, context).stream())
                .distinct()
                .toList();
    }

    private List<BlobFile> selectSparseFiles(List<FileUsage> usages, Context context) {
        long liveBytes = usages.stream().mapToLong(FileUsage::liveBytes).sum();
        long garbageBytes =
                usages.stream().mapToLong(FileUsage::getGarbageBytes).sum();
        boolean hasShrunk = liveBytes < SHRUNK_FRACTION * peakLiveBytes;
        peakLiveBytes = hasShrunk ? liveBytes : Math.max(peakLiveBytes, liveBytes);
        double maxGarbageBytes = hasShrunk
                ? MAX_GARBAGE_PER_LIVE_BYTE_AFTER_SHRINKING * liveBytes
                : MAX_GARBAGE_PER_LIVE_BYTE * liveBytes + MAX_GARBAGE_PER_DUPLICATE_BYTE * context.duplicateBytes();
        double deletionLimitBytes = context.hasLostRange()
                ? remainingGarbageBytes + KEPT_DELETED_FRACTION * Math.max(0, garbageBytes - remainingGarbageBytes)
                : garbageBytes;
        List<FileUsage> sortedUsages = new ArrayList<>(usages);
        int newestFileNumber =
                usages.stream().mapToInt(usage -> usage.file().number()).max().orElse(0);
        sortedUsages.sort(Comparator.comparingDouble(usage -> -usage.computePriority(newestFileNumber)));
        List<BlobFile> selectedFiles = new ArrayList<>();
        for (FileUsage usage : sortedUsages) {
            boolean isRewriteCheap = usage.getGarbageBytes() > CHEAP_REWRITE_GARBAGE_PER_LIVE_BYTE * usage.liveBytes();
            boolean isRewriteAffordable =
                    usage.liveBytes() <= MAX_COPIED_BYTES_PER_DELETED_BYTE * usage.getGarbageBytes();
            if (garbageBytes > maxGarbageBytes
                    || (isRewriteAffordable && garbageBytes > deletionLimitBytes)
                    || (isRewriteCheap && garbageBytes > MAX_GARBAGE_PER_LIVE_BYTE_AFTER_SHRINKING * liveBytes)) {
                selectedFiles.add(usage.file());
                garbageBytes -= usage.getGarbageBytes();
            }
        }
        remainingGarbageBytes = garbageBytes;
        return selectedFiles;
    }

    /** Returns the small files once there are many. Each flush makes a file, and each file takes a descriptor. */
    private static List<BlobFile> selectSmallFiles(List<BlobFile> files, Context context) {
        long totalBytes = files.stream().mapToLong(BlobFile::byteCount).sum();
        long minFileBytes =
                Math.min(Math.max(totalBytes / TARGET_MAX_FILE_COUNT, MIN_FILE_BYTES), context.targetFileBytes() / 4);
        List<BlobFile> smallFiles =
                files.stream().filter(file -> file.byteCount() < minFileBytes).toList();
        // Each group keeps the file that flushes append to, and the result of the previous merge.
        return smallFiles.size() >= MIN_MERGED_FILE_COUNT + 2 * context.groupCount() ? smallFiles : List.of();
    }
}
