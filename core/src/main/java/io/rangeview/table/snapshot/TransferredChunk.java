package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
import io.rangeview.memory.BufferPool;
import io.rangeview.storage.FileList;

/** A chunk of a base snapshot on the network. One transfer has only rows or only files. */
public sealed interface TransferredChunk extends Encodable permits SnapshotChunk, FileChunk {
    /** Reads either kind. Their tags differ. */
    static TransferredChunk readFrom(ByteReader reader, BufferPool buffers) {
        int tag = reader.readByte();
        return switch (tag) {
            case FileChunk.HEADER_TAG -> new FileChunk.Header(FileList.readFrom(reader));
            case FileChunk.CONTENT_TAG -> FileChunk.Content.readAfterTag(reader, buffers);
            default -> SnapshotChunk.readAfterTag(tag, reader);
        };
    }
}
