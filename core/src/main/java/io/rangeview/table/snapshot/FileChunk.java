package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.SplitEncodable;
import io.rangeview.memory.BufferPool;
import io.rangeview.storage.FileList;
import java.nio.ByteBuffer;

/** Part of a base range that is copied as files: one {@link Header}, and then the files that the receiver lacks, in the order of their names. */
public sealed interface FileChunk extends TransferredChunk {
    int HEADER_TAG = 0x10;
    int CONTENT_TAG = 0x11;

    /** The event loop only copies such a chunk, and each costs six wake-ups of threads. */
    int MAX_BYTES = 512 << 10;

    int MAX_BUFFERS_PER_NODE = 64;

    /** Lists all files, also those that the receiver has. */
    record Header(FileList files) implements FileChunk {
        @Override
        public void writeTo(ByteWriter writer) {
            files.writeTo(writer.writeByte(HEADER_TAG));
        }
    }

    /** Nothing may advance {@code buffer}. */
    record Content(String fileName, long offset, ByteBuffer buffer) implements FileChunk, SplitEncodable {
        static Content readAfterTag(ByteReader reader, BufferPool buffers) {
            String fileName = reader.readString();
            long offset = reader.readVarLong();
            int byteCount = reader.readVarInt();
            int position = reader.skip(byteCount);
            return new Content(
                    fileName, offset, buffers.acquireBuffer(byteCount).put(0, reader.getArray(), position, byteCount));
        }

        @Override
        public void writeHeadTo(ByteWriter writer) {
            writer.writeByte(CONTENT_TAG)
                    .writeString(fileName)
                    .writeVarLong(offset)
                    .writeVarLong(countBytes());
        }

        @Override
        public ByteBuffer getTail() {
            return buffer.duplicate();
        }
    }

    /** Returns the buffers for one shard's chunks. A transfer uses about six on each side. */
    static BufferPool createBufferPool(int shardCount) {
        return new BufferPool(Math.clamp(MAX_BUFFERS_PER_NODE / shardCount, 1, MAX_BUFFERS_PER_NODE / 2), MAX_BYTES);
    }

    /** Ends the use of this chunk. */
    default void releaseBuffer(BufferPool buffers) {
        if (this instanceof Content content) {
            buffers.releaseBuffer(content.buffer());
        }
    }

    default int countBytes() {
        return this instanceof Content content ? content.buffer().remaining() : 0;
    }
}
