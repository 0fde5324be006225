package io.rangeview.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Collects the writes to a log's segments, and passes them on as whole blocks, which direct I/O requires. It keeps the blocks that it last
 * wrote, so a write that continues in one of them reads nothing. Not thread-safe.
 *
 * <p>Invariant: a write changes no byte before its offset. The bytes from its end to the end of that block become zeros.
 */
final class BlockWriter {
    static final int BLOCK_BYTES = 4096;

    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    /** From 0 to its position, the content of {@link #channel} from {@link #bufferOffset} on. */
    private final ByteBuffer buffer;

    private @Nullable FileChannel channel;
    private long bufferOffset;
    private boolean isDirty;

    /** @param capacityBytes a multiple of {@link #BLOCK_BYTES} */
    BlockWriter(int capacityBytes) {
        buffer = ByteBuffer.allocateDirect(capacityBytes + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .slice(0, capacityBytes);
    }

    /** The bytes reach {@code target} at the latest with the next {@link #flushBlocks}. */
    void writeBytes(FileChannel target, long offset, byte[] source, int length) throws IOException {
        long endOffset = bufferOffset + buffer.position();
        if (isDirty
                && target.equals(channel)
                && offset >= bufferOffset
                && offset <= endOffset
                && offset + length >= endOffset) {
            // It extends or replaces the end of the unwritten bytes, as a frame replaces a seal.
            buffer.position((int) (offset - bufferOffset));
        } else {
            flushBlocks();
            seekTo(target, offset);
        }
        for (int position = 0; position < length; ) {
            if (!buffer.hasRemaining()) {
                flushBlocks();
                bufferOffset += buffer.capacity();
                buffer.clear();
            }
            int byteCount = Math.min(buffer.remaining(), length - position);
            buffer.put(source, position, byteCount);
            position += byteCount;
            isDirty = true;
        }
    }

    void flushBlocks() throws IOException {
        if (isDirty && channel != null) {
            isDirty = false;
            int paddingBytes = -buffer.position() & (BLOCK_BYTES - 1);
            buffer.put(buffer.position(), ZERO_BLOCK, 0, paddingBytes);
            ByteBuffer blocks = buffer.slice(0, buffer.position() + paddingBytes);
            while (blocks.hasRemaining()) {
                channel.write(blocks, bufferOffset + blocks.position());
            }
        }
    }

    /** Starts the buffer with the bytes that precede {@code offset} in its block. */
    private void seekTo(FileChannel target, long offset) throws IOException {
        int headBytes = (int) (offset % BLOCK_BYTES);
        long blockOffset = offset - headBytes;
        if (target.equals(channel) && blockOffset >= bufferOffset && offset <= bufferOffset + buffer.position()) {
            buffer.put(0, buffer, (int) (blockOffset - bufferOffset), headBytes);
        } else if (headBytes > 0) {
            channel = null;
            int readBytes = target.read(buffer.slice(0, BLOCK_BYTES), blockOffset);
            if (readBytes < headBytes) {
                throw new IOException("cannot write at offset " + offset + ", because a read of its block returned "
                        + readBytes + " bytes");
            }
        }
        channel = target;
        bufferOffset = blockOffset;
        buffer.position(headBytes);
    }
}
