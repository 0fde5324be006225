package io.rangeview.storage.tablet;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The free space of a store's files. It takes the smallest gap that fits, and joins adjacent gaps. Not thread-safe. */
final class ExtentAllocator {
    /** Consecutive bytes of one file. */
    record Span(int fileNumber, long offset, long length) {
        long getEnd() {
            return offset + length;
        }
    }

    private static final Comparator<Span> POSITION_ORDER =
            Comparator.comparingInt(Span::fileNumber).thenComparingLong(Span::offset);

    private final long fileBytes;
    private final NavigableSet<Span> gapsByPosition = new TreeSet<>(POSITION_ORDER);
    private final NavigableSet<Span> gapsByLength =
            new TreeSet<>(Comparator.comparingLong(Span::length).thenComparing(POSITION_ORDER));
    private int fileCount;

    /** A new file gets {@code fileBytes}. */
    ExtentAllocator(long fileBytes) {
        this.fileBytes = fileBytes;
    }

    /** Adds the next file, with all of its {@code byteCount} free. */
    void addFile(long byteCount) {
        addGap(new Span(fileCount++, 0, byteCount));
    }

    /** Takes the space of a stored extent. Returns false if some of it is not free. */
    boolean tryReserveSpan(Span span) {
        Span gap = gapsByPosition.floor(span);
        if (gap == null || gap.fileNumber() != span.fileNumber() || gap.getEnd() < span.getEnd()) {
            return false;
        }
        removeGap(gap);
        addGap(new Span(gap.fileNumber(), gap.offset(), span.offset() - gap.offset()));
        addGap(new Span(gap.fileNumber(), span.getEnd(), gap.getEnd() - span.getEnd()));
        return true;
    }

    /** The result may lie in the next file. */
    Span allocateSpan(long length) {
        if (length > fileBytes) {
            throw new IllegalArgumentException("an extent of " + length + " bytes exceeds a file of " + fileBytes);
        }
        Span gap = gapsByLength.ceiling(new Span(0, 0, length));
        if (gap == null) {
            addFile(fileBytes);
            return allocateSpan(length);
        }
        Span span = new Span(gap.fileNumber(), gap.offset(), length);
        var _ = tryReserveSpan(span);
        return span;
    }

    void freeSpan(Span span) {
        Span previous = findNeighbor(gapsByPosition.floor(span), span);
        Span next = findNeighbor(gapsByPosition.higher(span), span);
        if (previous.getEnd() > span.offset() || (next.length() > 0 && next.offset() < span.getEnd())) {
            throw new IllegalStateException(span + " is free already");
        }
        long start = span.offset();
        long end = span.getEnd();
        if (previous.length() > 0 && previous.getEnd() == start) {
            removeGap(previous);
            start = previous.offset();
        }
        if (next.length() > 0 && next.offset() == end) {
            removeGap(next);
            end = next.getEnd();
        }
        addGap(new Span(span.fileNumber(), start, end - start));
    }

    /** Returns the gaps of at least {@code minLength}, in the order in which they would be used. */
    List<Span> listGaps(long minLength) {
        return List.copyOf(gapsByLength.tailSet(new Span(0, 0, minLength)));
    }

    /** Returns {@code gap} if it is in the file of {@code span}, and otherwise an empty one. */
    private static Span findNeighbor(@Nullable Span gap, Span span) {
        return gap != null && gap.fileNumber() == span.fileNumber() ? gap : new Span(span.fileNumber(), 0, 0);
    }

    private void addGap(Span gap) {
        if (gap.length() > 0) {
            gapsByPosition.add(gap);
            gapsByLength.add(gap);
        }
    }

    private void removeGap(Span gap) {
        gapsByPosition.remove(gap);
        gapsByLength.remove(gap);
    }
}
