package io.rangeview.table.snapshot;

import io.rangeview.codec.DecodingException;
import io.rangeview.memory.BufferPool;
import io.rangeview.storage.FileList;
import io.rangeview.storage.RangeCheckpoint;
import java.util.SortedMap;
import java.util.TreeMap;

/** The next byte of the files that a copy transfers. The source and the receiver each have one. */
public final class FileCursor {
    private final SortedMap<String, Long> remainingSizesByName;
    private long offset;

    public FileCursor(FileList files) {
        remainingSizesByName = new TreeMap<>(files.sizesByName());
    }

    public boolean isAtEnd() {
        return remainingSizesByName.isEmpty();
    }

    /** Reads up to {@code maxBytes} of the current file, and advances. It blocks on the disk. */
    public FileChunk.Content readContent(RangeCheckpoint checkpoint, int maxBytes, BufferPool buffers) {
        String name = remainingSizesByName.firstKey();
        var content = new FileChunk.Content(
                name, offset, buffers.acquireBuffer((int) Math.min(maxBytes, getRemainingFileBytes())));
        checkpoint.readFile(name, offset, content.getTail());
        advancePast(content);
        return content;
    }

    /** @throws DecodingException unless {@code content} has the next bytes */
    public void advancePast(FileChunk.Content content) {
        if (isAtEnd()
                || !content.fileName().equals(remainingSizesByName.firstKey())
                || content.offset() != offset
                || content.countBytes() > getRemainingFileBytes()) {
            throw new DecodingException("the " + content.countBytes() + " bytes at offset " + content.offset() + " of "
                    + content.fileName() + " do not continue the copy");
        }
        offset += content.countBytes();
        if (getRemainingFileBytes() == 0) {
            remainingSizesByName.pollFirstEntry();
            offset = 0;
        }
    }

    private long getRemainingFileBytes() {
        return remainingSizesByName.firstEntry().getValue() - offset;
    }
}
