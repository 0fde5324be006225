package io.rangeview.storage.log;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.log.SegmentFormat.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;

/** Replays the segments of a log, drops a torn last frame, and rejects any loss of synced frames that it can see. */
final class LogRecovery {
    private final LogState state = new LogState();
    private ByteBuffer segment = ByteBuffer.allocate(0);
    private long sequence;
    private long salt;
    private int offset;
    private int lastFrameOffset;
    private int segmentRecordCount;
    private long syncCount;

    /** Replays {@code files}, which must not be empty. */
    LogRecovery(NavigableMap<Long, LogFile> files) throws IOException {
        for (Map.Entry<Long, LogFile> file : files.entrySet()) {
            if (syncCount > 0 && file.getKey() != sequence + 1) {
                throw new CorruptionException("log segment " + (sequence + 1) + " is missing");
            }
            sequence = file.getKey();
            loadSegment(file.getValue());
            replaySegment();
        }
        checkTailIsTorn();
        if (state.getFirstSequence() < files.firstKey() || state.getFirstSequence() > sequence) {
            throw new CorruptionException("log segment " + state.getFirstSequence() + " is missing");
        }
    }

    LogState getState() {
        return state;
    }

    long getLastSequence() {
        return sequence;
    }

    long getLastSalt() {
        return salt;
    }

    int getEndOffset() {
        return offset;
    }

    int getLastFrameOffset() {
        return lastFrameOffset;
    }

    /** Returns the bytes of the last frame as they were replayed. */
    byte[] copyLastFrame() {
        return Arrays.copyOfRange(segment.array(), lastFrameOffset, offset);
    }

    int getLastSegmentRecordCount() {
        return segmentRecordCount;
    }

    long getSyncCount() {
        return syncCount;
    }

    private void loadSegment(LogFile file) throws IOException {
        if (file.getSize() >= Integer.MAX_VALUE) {
            throw new CorruptionException("log segment " + sequence + " has " + file.getSize() + " bytes");
        }
        int size = (int) file.getSize();
        if (segment.capacity() < size) {
            segment = ByteBuffer.allocate(size);
        }
        try {
            file.read(0, segment.array(), size);
        } catch (IOException exception) {
            throw FileErrors.translateReadFailure(
                    "log segment " + sequence + " is unreadable: " + exception, exception, null, null);
        }
        segment.limit(size);
    }

    private void replaySegment() {
        salt = SegmentFormat.decodeSalt(segment, sequence);
        offset = SegmentFormat.SEGMENT_HEADER_BYTES;
        segmentRecordCount = 0;
        FrameHeader header = SegmentFormat.findFrameHeader(segment, offset, salt);
        while (header != null && SegmentFormat.hasIntactPayload(segment, offset, header)) {
            if (syncCount > 0 && header.number() != syncCount + 1) {
                throw createCorruption("has frame " + header.number() + " after frame " + syncCount);
            }
            replayFrame(header.payloadLength());
            syncCount = header.number();
            lastFrameOffset = offset;
            offset += SegmentFormat.FRAME_HEADER_BYTES + header.payloadLength();
            header = SegmentFormat.findFrameHeader(segment, offset, salt);
        }
        if (offset == SegmentFormat.SEGMENT_HEADER_BYTES) {
            throw createCorruption("has an invalid first frame");
        }
    }

    private void replayFrame(int payloadLength) {
        ByteReader reader = new ByteReader(segment.array(), offset + SegmentFormat.FRAME_HEADER_BYTES, payloadLength);
        try {
            while (reader.hasRemaining()) {
                int start = reader.getPosition();
                LogRecord record = SegmentFormat.readRecord(reader);
                // A later checkpoint would discard the entries of the segments before it.
                if (syncCount == 0 || !(record instanceof LogRecord.Checkpoint)) {
                    state.apply(record, new RecordLocation(sequence, start, reader.getPosition() - start));
                }
                segmentRecordCount++;
            }
        } catch (DecodingException exception) {
            throw createCorruption("has an invalid record: " + exception.getMessage());
        }
    }

    private void checkTailIsTorn() {
        for (int candidate = offset; candidate < segment.limit(); candidate++) {
            FrameHeader header = SegmentFormat.findFrameHeader(segment, candidate, salt);
            if (header != null && header.number() > syncCount + 1) {
                throw createCorruption("fails the checksum of frame " + (syncCount + 1) + ", which was synced");
            }
        }
    }

    private CorruptionException createCorruption(String problem) {
        return new CorruptionException("log segment " + sequence + " at offset " + offset + " " + problem);
    }
}
