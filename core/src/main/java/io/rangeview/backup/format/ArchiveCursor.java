package io.rangeview.backup.format;

/**
 * The end of the archive of one range: {@code lastSegment} and its predecessors hold all images up to the entry at {@code index}.
 *
 * @param digestSum of the range's tables at {@code index}
 */
public record ArchiveCursor(int epoch, long index, long digestSum, ArchiveSegment lastSegment) {
    public static ArchiveCursor fromImage(RangeImage image) {
        long digestSum = image.tableDigests().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        return new ArchiveCursor(image.epoch(), image.index(), digestSum, ArchiveSegment.START);
    }
}
