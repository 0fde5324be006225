package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs the reads of a blocking caller together, on its own thread. A hand-off to another thread would cost two more wake-ups, and a page would
 * delay the queued reads of writes. One thread uses it at a time.
 */
final class AioBatch implements AutoCloseable {
    static final int SLOT_COUNT = 64;
    private static final int BUFFER_BYTES = 384 << 10;
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** A read of {@code read}'s bytes from {@code position} on, into the buffer. */
    private record Part(BlockRead read, int position, MemorySegment bytes) {
        DirectFile getFile() {
            return (DirectFile) read.file();
        }
    }

    private final AioContext context;
    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, BlockFile.PAGE_BYTES);
    private final int[] slots = IntStream.range(0, SLOT_COUNT).toArray();

    /** Takes over {@code context}, which has {@link #SLOT_COUNT} slots. */
    AioBatch(AioContext context) {
        this.context = context;
    }

    /** After an exception, it must be closed. */
    void runReads(List<BlockRead> reads) {
        List<Part> parts = new ArrayList<>(reads.size());
        int usedBytes = 0;
        for (BlockRead read : reads) {
            for (int position = 0; position < read.length(); ) {
                if (usedBytes == BUFFER_BYTES || parts.size() == SLOT_COUNT) {
                    readParts(parts);
                    parts.clear();
                    usedBytes = 0;
                }
                int length = Math.min(read.length() - position, BUFFER_BYTES - usedBytes);
                parts.add(new Part(read, position, buffer.asSlice(usedBytes, length)));
                position += length;
                usedBytes += length;
            }
        }
        readParts(parts);
    }

    /** Waits for the reads that have started. */
    @Override
    public void close() {
        context.close();
    }

    private void readParts(List<Part> parts) {
        boolean[] isComplete = new boolean[parts.size()];
        for (int runningCount = submitParts(parts); runningCount > 0; ) {
            int eventCount = context.receiveEvents(runningCount, TIMEOUT_NANOS);
            for (int index = 0; index < eventCount; index++) {
                int slot = context.getEventSlot(index);
                isComplete[slot] =
                        context.getEventResult(index) == parts.get(slot).bytes().byteSize();
            }
            runningCount -= eventCount;
        }
        for (int slot = 0; slot < parts.size(); slot++) {
            Part part = parts.get(slot);
            BlockRead read = part.read();
            int length = (int) part.bytes().byteSize();
            int outputOffset = read.outputOffset() + part.position();
            if (isComplete[slot]) {
                MemorySegment.copy(part.bytes(), JAVA_BYTE, 0, read.output(), outputOffset, length);
            } else {
                // The blocking call continues a short read, and reports a failure.
                part.getFile().readBytes(read.offset() + part.position(), read.output(), outputOffset, length);
            }
        }
    }

    /** Returns how many reads have started. The kernel keeps their files open. */
    private int submitParts(List<Part> parts) {
        int count = 0;
        try {
            for (Part part : parts) {
                int descriptor = part.getFile().acquireDescriptor();
                context.prepareRead(count++, descriptor, part.read().offset() + part.position(), part.bytes());
            }
            return (int) Math.max(0, context.submitReads(slots, count));
        } finally {
            parts.subList(0, count).forEach(part -> part.getFile().releaseDescriptor());
        }
    }
}
