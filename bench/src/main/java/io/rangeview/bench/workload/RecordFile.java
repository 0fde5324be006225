package io.rangeview.bench.workload;

import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/**
 * Carries a {@link WriteRecord} with no write in flight from one run to the next. In {@link DataOutputStream} encoding:
 *
 * <pre>
 * the description of the run (UTF), the run's number (int)
 * the number of failed writes (int); for each its row and version (ints) and whether it was refused (boolean)
 * the number of rows (int); for each of the client's rows, in order, the number of versions sent (int)
 * </pre>
 *
 * @param description everything that must be equal in both runs
 */
public record RecordFile(Path path, String description) {
    public void writeRecord(WriteRecord record, int runNumber) {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try {
            try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryPath)))) {
                output.writeUTF(description);
                output.writeInt(runNumber);
                writeRows(record, output);
            }
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new WorkloadException("cannot write the record file " + path, exception);
        }
    }

    /** Fills the empty {@code record}, and returns the number of the run that wrote the file. */
    public int readRecord(WriteRecord record) {
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            String storedDescription = input.readUTF();
            if (!storedDescription.equals(description)) {
                throw new WorkloadException(
                        path + " is the record of [" + storedDescription + "], and this run is [" + description + "]");
            }
            int runNumber = input.readInt();
            readRows(record, input);
            // The file has no completion times, so every write in it counts as due in the views.
            Duration age = Duration.between(Files.getLastModifiedTime(path).toInstant(), Instant.now());
            Retries.sleepFor(CheckedReader.MAX_VIEW_STALENESS.minus(age.isNegative() ? Duration.ZERO : age));
            return runNumber;
        } catch (IOException exception) {
            throw new WorkloadException(
                    "cannot read the record file " + path + " (a run that was interrupted leaves none)", exception);
        }
    }

    /** The first new write makes the file wrong, so it must not outlast a run that is interrupted. */
    public void deleteFile() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            throw new WorkloadException("cannot delete the record file " + path, exception);
        }
    }

    private static void writeRows(WriteRecord record, DataOutputStream output) throws IOException {
        Map<WriteRecord.WriteId, WriteOutcome> failedWrites = record.getFailedWrites();
        output.writeInt(failedWrites.size());
        for (Map.Entry<WriteRecord.WriteId, WriteOutcome> entry : failedWrites.entrySet()) {
            output.writeInt(entry.getKey().row());
            output.writeInt(entry.getKey().version());
            output.writeBoolean(entry.getValue() == WriteOutcome.REFUSED);
        }
        int rowCount = record.getShare().countOwnedNumbers(record.getRowLimit());
        output.writeInt(rowCount);
        for (int index = 0; index < rowCount; index++) {
            output.writeInt(
                    record.getCurrentHistory(record.getShare().getNumber(index)).lastVersion() + 1);
        }
    }

    private static void readRows(WriteRecord record, DataInputStream input) throws IOException {
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            var id = new WriteRecord.WriteId(input.readInt(), input.readInt());
            record.restoreFailedWrite(id, input.readBoolean() ? WriteOutcome.REFUSED : WriteOutcome.UNKNOWN);
        }
        int rowCount = input.readInt();
        for (int index = 0; index < rowCount; index++) {
            record.restoreRow(record.getShare().getNumber(index), input.readInt());
        }
    }
}
