package io.rangeview.cli.transfer;

import io.rangeview.cli.console.FailureMessages;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Saves the position of an import. An import can be repeated, so it goes on if the checkpoint cannot be written. */
public final class ImportCheckpoints {
    private final String identity;
    private final PrintWriter log;
    private @Nullable CheckpointFile file;

    /** Every record that starts before {@code nextLineNumber} is written or rejected. */
    record Position(long nextLineNumber, long importedRowCount, long rejectedRowCount) {
        static final Position START = new Position(1, 0, 0);
    }

    private record State(String identity, Position position) {}

    private ImportCheckpoints(@Nullable CheckpointFile file, String identity, PrintWriter log) {
        this.file = file;
        this.identity = identity;
        this.log = log;
    }

    /** {@code options} describes every option that changes what is written. */
    public static ImportCheckpoints createForFile(
            Path checkpointPath, Path inputFile, TableLayout table, String options, PrintWriter log)
            throws IOException {
        String identity = table.name() + " " + table.id() + ", " + Files.size(inputFile) + " bytes modified at "
                + Files.getLastModifiedTime(inputFile) + ", " + options;
        return new ImportCheckpoints(new CheckpointFile(checkpointPath), identity, log);
    }

    public static ImportCheckpoints createDisabled(PrintWriter log) {
        return new ImportCheckpoints(null, "", log);
    }

    Position loadPosition() throws IOException {
        if (file == null) {
            throw new TransferException("--resume needs a regular file");
        }
        State state = file.loadState(State.class);
        if (!identity.equals(state.identity())) {
            throw new TransferException(
                    "the file, the table or an option has changed since the checkpoint; run the command without --resume");
        }
        return state.position();
    }

    boolean isSaveDue() {
        return file != null && file.isSaveDue();
    }

    /** Returns whether the position was saved. */
    boolean savePosition(Position position) {
        try {
            if (file != null) {
                file.saveState(new State(identity, position));
            }
        } catch (IOException failure) {
            log.println("warning: this import cannot be resumed; pass --checkpoint with a writable file ("
                    + FailureMessages.describeFailure(failure) + ")");
            file = null;
        }
        return file != null;
    }

    void deleteCheckpoint() throws IOException {
        if (file != null) {
            file.deleteFile();
        }
    }
}
