package io.rangeview.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.rangeview.storage.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The destination of an export. A regular file F is written as {@code F.partial} and renamed when it is complete. Its
 * checkpoint, {@code F.partial.checkpoint}, holds a synced length of that file and the scan positions at that length. A stream
 * has no checkpoints. Not thread-safe.
 */
public final class ExportOutput implements Closeable {
    private final OutputStream stream;
    private final @Nullable PartialFile file;

    private record PartialFile(Path target, FileChannel channel, CheckpointFile checkpoint) {}

    private record State(String identity, long fileLength, ExportPosition position) {}

    private ExportOutput(OutputStream stream, @Nullable PartialFile file) {
        this.stream = stream;
        this.file = file;
    }

    public static ExportOutput wrapStream(OutputStream stream) {
        return new ExportOutput(stream, null);
    }

    public static ExportOutput openFile(Path path) throws IOException {
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            return wrapStream(Files.newOutputStream(path));
        }
        Path target = Files.exists(path) ? path.toRealPath() : path;
        Path partialPath = getPartialPath(target);
        var checkpoint = new CheckpointFile(Path.of(partialPath + ".checkpoint"));
        FileChannel channel = FileChannel.open(partialPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new TransferException("another export is writing " + partialPath);
        }
        if (Files.exists(target)) {
            Files.setPosixFilePermissions(partialPath, Files.getPosixFilePermissions(target));
        }
        return new ExportOutput(Channels.newOutputStream(channel), new PartialFile(target, channel, checkpoint));
    }

    /** Discards the output of an earlier run. */
    void startAnew() throws IOException {
        if (file != null) {
            file.checkpoint().deleteFile();
            file.channel().truncate(0);
        }
    }

    /** Discards what was written after the checkpoint, and returns its position. */
    ExportPosition resumeFromCheckpoint(String identity) throws IOException {
        if (file == null) {
            throw new TransferException("--resume needs a regular file");
        }
        State state = file.checkpoint().loadState(State.class);
        if (!identity.equals(state.identity()) || file.channel().size() < state.fileLength()) {
            throw new TransferException("the table, the columns, the format or " + getPartialPath(file.target())
                    + " has changed since the checkpoint; run the command without --resume");
        }
        file.channel().truncate(state.fileLength()).position(state.fileLength());
        return state.position();
    }

    OutputStream getStream() {
        return stream;
    }

    /** Opens an unlinked file, on the file system of the output if that is a regular file. */
    FileChannel openTemporaryFile() throws IOException {
        Path path = file == null
                ? Files.createTempFile("rangeview-export-", null)
                : Files.createTempFile(file.target().toAbsolutePath().getParent(), "rangeview-export-", null);
        return FileChannel.open(
                path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
    }

    boolean isCheckpointDue() {
        return file != null && file.checkpoint().isSaveDue();
    }

    /** Returns whether the output has checkpoints. {@code position} must describe exactly what has been written. */
    boolean saveCheckpoint(String identity, ExportPosition position) throws IOException {
        if (file != null) {
            file.channel().force(false);
            file.checkpoint().saveState(new State(identity, file.channel().position(), position));
        }
        return file != null;
    }

    void publishFile(PrintWriter log) throws IOException {
        stream.flush();
        if (file != null) {
            file.channel().force(false);
            Files.move(getPartialPath(file.target()), file.target(), StandardCopyOption.ATOMIC_MOVE);
            Path directory = requireNonNull(file.target().toAbsolutePath().getParent());
            if (!Directories.trySync(directory)) {
                log.println("warning: " + directory
                        + " cannot be synced, so a power loss in the next seconds can undo the file's rename");
            }
            file.checkpoint().deleteFile();
        }
    }

    @Override
    public void close() throws IOException {
        try (stream) {
            if (file != null && file.channel().isOpen() && file.channel().size() == 0) {
                Files.deleteIfExists(getPartialPath(file.target()));
            }
        }
    }

    private static Path getPartialPath(Path target) {
        return Path.of(target + ".partial");
    }
}
