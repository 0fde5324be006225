package io.rangeview.storage.log;

import io.rangeview.codec.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of a log: {@code N.segment} for consecutive sequences N, {@code N.spare} for reuse, and a {@link
 * SyncCountFile}. Only the writer changes them; any thread may call {@link #readRecord}, {@link #prefetchRecords} and {@link #getDiskBytes}.
 *
 * <p>Overwriting allocated blocks spares fdatasync a file system journal commit. So trimmed segments are recycled, and a
 * new file grows in steps of zeros. A file is renamed to a segment only after its first frame is durable.
 */
final class SegmentFiles implements Closeable {
    private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{12})\\.(segment|spare)");
    private static final int MAX_GROWTH_STEP_BYTES = 512 << 10;

    /** The records between those of one group belong to groups that mostly lag too, and one request for all costs less than one for each. */
    private static final int MAX_PREFETCHED_GAP_BYTES = 64 << 10;

    /** The kernel shortens a request to the larger of the device's readahead and its largest transfer, which is mostly above this. */
    private static final int PREFETCH_EXTENT_BYTES = 256 << 10;

    /** An open file. {@code name} and {@code size} belong to the writer. */
    private static final class Segment {
        private final LogFile file;
        private String name;
        private long size;

        Segment(LogFile file, String name) throws IOException {
            this.file = file;
            this.name = name;
            this.size = file.getSize();
        }
    }

    private final LogDirectory directory;
    private final RaftLogOptions options;
    private final RandomGenerator random;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final Deque<Segment> spares = new ArrayDeque<>();
    private final SparePolicy sparePolicy;
    private final SyncCountFile syncCountFile;
    private final byte[] zeros;
    private long salt;
    private volatile long diskBytes;
    private volatile long segmentCountLimit;

    SegmentFiles(LogDirectory directory, RaftLogOptions options, RandomGenerator random) {
        this.directory = directory;
        this.options = options;
        this.random = random;
        this.segmentCountLimit = options.getMaxPinnedSegmentCount();
        this.syncCountFile = new SyncCountFile(directory);
        this.sparePolicy = new SparePolicy(options.getTargetSegmentCount());
        this.zeros = new byte[Math.min(MAX_GROWTH_STEP_BYTES, options.segmentBytes() / 4)];
    }

    /** Opens the existing files and returns the segments by sequence. */
    NavigableMap<Long, LogFile> openFiles() throws IOException {
        NavigableMap<Long, LogFile> files = new TreeMap<>();
        for (String name : directory.listFiles()) {
            Matcher matcher = NAME_PATTERN.matcher(name);
            if (!matcher.matches()) {
                continue;
            }
            Segment segment = new Segment(directory.openSegment(name), name);
            if (matcher.group(2).equals("segment")) {
                segments.put(Long.parseLong(matcher.group(1)), segment);
                files.put(Long.parseLong(matcher.group(1)), segment.file);
            } else {
                spares.add(segment);
            }
        }
        updateDiskBytes();
        return files;
    }

    /**
     * Continues the last segment, after making its last frame durable. Recovery may have read that frame from the page
     * cache only. A sync alone would not do: when one fails, Linux marks the pages clean, and the next succeeds without
     * writing them. No earlier frame is in doubt, because a frame is written only after the one before is durable.
     */
    void resumeWriting(LogRecovery recovery) throws IOException {
        salt = recovery.getLastSalt();
        LogFile file = segments.lastEntry().getValue().file;
        byte[] lastFrame = recovery.copyLastFrame();
        file.write(recovery.getLastFrameOffset(), lastFrame, lastFrame.length);
        file.sync();
        directory.syncNames();
    }

    void writeFrame(Frame frame, long number) throws IOException {
        if (frame.isFirstInSegment()) {
            startSegment(frame.getSequence());
        }
        Segment segment = segments.lastEntry().getValue();
        ByteWriter buffer = frame.getBuffer();
        SegmentFormat.encodeFrameHeader(buffer.getArray(), buffer.getLength(), salt, number);
        segment.file.write(frame.getOffset(), buffer.getArray(), buffer.getLength());
        if (frame.getEndOffset() + SegmentFormat.FRAME_HEADER_BYTES > segment.size) {
            segment.file.write(frame.getEndOffset(), zeros, zeros.length);
            segment.size = (long) frame.getEndOffset() + zeros.length;
            updateDiskBytes();
        }
    }

    void syncFrame(Frame frame) throws IOException {
        Segment segment = segments.lastEntry().getValue();
        segment.file.sync();
        if (frame.isFirstInSegment()) {
            rename(segment, frame.getSequence(), "segment");
        }
    }

    /** Marks the last segment's frames before {@code offset} as durable. The seal itself needs no sync, but a {@link #flushSeal}. */
    void writeSeal(int offset, long nextNumber) throws IOException {
        byte[] seal = new byte[SegmentFormat.FRAME_HEADER_BYTES];
        SegmentFormat.encodeFrameHeader(seal, seal.length, salt, nextNumber);
        segments.lastEntry().getValue().file.write(offset, seal, seal.length);
    }

    void flushSeal() throws IOException {
        if (!segments.isEmpty()) {
            segments.lastEntry().getValue().file.flush();
        }
    }

    SyncCountFile getSyncCountFile() {
        return syncCountFile;
    }

    boolean hasSegmentBefore(long sequence) {
        return !segments.isEmpty() && segments.firstKey() < sequence;
    }

    /** Recycles or deletes the oldest segment, durably, so that a crash leaves no gap. */
    void removeOldestSegment() throws IOException {
        long sequence = segments.firstKey();
        Segment segment = segments.pollFirstEntry().getValue();
        boolean isSpareNeeded = sparePolicy.isSpareNeeded(segments.size(), spares.size());
        if (isSpareNeeded && segment.size <= 2L * options.segmentBytes()) {
            spares.add(segment);
            rename(segment, sequence, "spare");
        } else {
            deleteSegment(segment);
        }
    }

    void deleteSparesAboveLimit() throws IOException {
        while (!spares.isEmpty() && segments.size() + spares.size() > segmentCountLimit) {
            deleteSegment(spares.remove());
        }
    }

    long getSegmentCountLimit() {
        return segmentCountLimit;
    }

    /** Thread-safe. */
    void setSegmentCountLimit(long segmentCount) {
        segmentCountLimit = segmentCount;
    }

    /** Reads a record. The result is arbitrary if the segment is trimmed meanwhile. */
    byte[] readRecord(RecordLocation location) throws IOException {
        Segment segment = segments.get(location.sequence());
        if (segment == null) {
            throw new IOException("segment " + location.sequence() + " is not open");
        }
        byte[] bytes = new byte[location.length()];
        segment.file.read(location.offset(), bytes, bytes.length);
        return bytes;
    }

    /** Starts to read records of one segment, whose offsets ascend. */
    void prefetchRecords(List<RecordLocation> locations) {
        List<LogDirectory.Extent> extents = new ArrayList<>();
        long startOffset = locations.getFirst().offset();
        long endOffset = startOffset;
        for (RecordLocation location : locations) {
            if (location.offset() - endOffset > MAX_PREFETCHED_GAP_BYTES) {
                extents.add(new LogDirectory.Extent(startOffset, endOffset - startOffset));
                startOffset = location.offset();
            } else if (location.offset() - startOffset >= PREFETCH_EXTENT_BYTES) {
                extents.add(new LogDirectory.Extent(startOffset, location.offset() - startOffset));
                startOffset = location.offset();
            }
            endOffset = (long) location.offset() + location.length();
        }
        extents.add(new LogDirectory.Extent(startOffset, endOffset - startOffset));
        directory.prefetchExtents(formatName(locations.getFirst().sequence(), "segment"), extents);
    }

    long getDiskBytes() {
        return diskBytes;
    }

    @Override
    public void close() throws IOException {
        syncCountFile.close();
        for (Segment segment : segments.values()) {
            segment.file.close();
        }
        for (Segment spare : spares) {
            spare.file.close();
        }
    }

    private void startSegment(long sequence) throws IOException {
        Segment segment = spares.poll();
        sparePolicy.recordSegmentStart(spares.size());
        if (segment == null) {
            // No segment has sequence 0, so recycling never renames another file to this name.
            String name = formatName(0, "spare");
            segment = new Segment(directory.openSegment(name), name);
        }
        segments.put(sequence, segment);
        salt = random.nextLong();
        segment.file.write(0, SegmentFormat.encodeSegmentHeader(sequence, salt), SegmentFormat.SEGMENT_HEADER_BYTES);
    }

    private void deleteSegment(Segment segment) throws IOException {
        segment.file.close();
        directory.deleteFile(segment.name);
        sparePolicy.recordDeletion();
        directory.syncNames();
        updateDiskBytes();
    }

    private void rename(Segment segment, long sequence, String extension) throws IOException {
        String name = formatName(sequence, extension);
        directory.renameFile(segment.name, name);
        segment.name = name;
        directory.syncNames();
    }

    private void updateDiskBytes() {
        diskBytes =
                segments.values().stream().mapToLong(segment -> segment.size).sum()
                        + spares.stream().mapToLong(spare -> spare.size).sum();
    }

    private static String formatName(long sequence, String extension) {
        return String.format(Locale.ROOT, "%012d.%s", sequence, extension);
    }
}
