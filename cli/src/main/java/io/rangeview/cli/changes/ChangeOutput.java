package io.rangeview.cli.changes;

import io.rangeview.client.stream.StreamPosition;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The output of {@code rangeview changes}, which may be a file to which consecutive runs append. */
final class ChangeOutput {
    private final FileOutputStream stream;
    private final boolean isFile;

    /** @param path names what {@code stream} writes to */
    ChangeOutput(FileOutputStream stream, Path path) throws IOException {
        this.stream = stream;
        this.isFile = Files.isRegularFile(path);
        // A crash can leave half of a line, which must not absorb the first change of this run.
        if (isFile && Files.isReadable(path) && endsWithinLine(path)) {
            stream.write('\n');
        }
    }

    /** {@code System.out} would hide a closed pipe or a full disk. */
    static ChangeOutput openStandardOutput() throws IOException {
        return new ChangeOutput(new FileOutputStream(FileDescriptor.out), Path.of("/dev/stdout"));
    }

    OutputStream getStream() {
        return stream;
    }

    /** Saves {@code position} once a power loss cannot remove the changes before it. A pipe or terminal has nothing to sync. */
    void savePosition(CursorFile cursorFile, StreamPosition position) throws IOException {
        if (isFile) {
            stream.getFD().sync();
        }
        cursorFile.savePosition(position);
    }

    private static boolean endsWithinLine(Path path) throws IOException {
        try (SeekableByteChannel file = Files.newByteChannel(path)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return file.size() > 0 && file.position(file.size() - 1).read(lastByte) == 1 && lastByte.get(0) != '\n';
        }
    }
}
