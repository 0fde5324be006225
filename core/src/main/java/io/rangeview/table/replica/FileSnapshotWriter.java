package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.DecodingException;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileList;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.snapshot.FileChunk;
import io.rangeview.table.snapshot.FileCursor;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import org.jspecify.annotations.Nullable;

/**
 * Stores a base range that arrives as files. Any old rows stay until those replace them atomically. One worker uses it at a time.
 *
 * <p>The source has read none of the records. So before the files count, they pass the checks of a scrub here: every block and large cell
 * matches its checksum and hash, and every table the digest of the copied state, whose delta chain the source has had confirmed.
 */
final class FileSnapshotWriter implements AutoCloseable {
    private static final int CHECKED_BYTES_PER_STEP = 4 << 20;

    private final RangeStore store;
    private final RangeKeyspace keyspace;
    private final int epoch;
    private @Nullable IncomingFiles files;
    private @Nullable FileCursor cursor;
    private @Nullable RangeScan scan;
    private long missingBytes;

    /** {@code installedState} is null while checks remain. */
    record Step(long checkedBytes, @Nullable RangeState installedState) {}

    FileSnapshotWriter(RangeStore store, RangeKeyspace keyspace, int epoch) {
        this.store = store;
        this.keyspace = keyspace;
        this.epoch = epoch;
    }

    /** Returns the files that a request for the range need not get again. */
    static FileList listHeldFiles(RangeStore store) {
        try (IncomingFiles held = store.openIncomingFiles()) {
            return held.listFiles();
        }
    }

    /**
     * Returns whether all files are stored now.
     *
     * @throws DecodingException if {@code chunk} is not the next
     */
    boolean storeChunk(FileChunk chunk) {
        if (chunk instanceof FileChunk.Header(FileList allFiles) && files == null) {
            files = store.openIncomingFiles();
            FileList missingFiles = files.startCopy(allFiles);
            cursor = new FileCursor(missingFiles);
            missingBytes = missingFiles.countBytes();
        } else if (chunk instanceof FileChunk.Content content && files != null && cursor != null) {
            cursor.advancePast(content);
            missingBytes -= content.countBytes();
            files.appendToFile(content.fileName(), content.getTail());
        } else {
            throw new DecodingException("a copy of files must have one header, as its first chunk");
        }
        return cursor.isAtEnd();
    }

    /** Returns the size of the content that the header has listed, and that is not stored yet. */
    long getMissingBytes() {
        return missingBytes;
    }

    /**
     * Checks the next records, and after the last makes the files the range.
     *
     * @throws DriftException if they are damaged or have drifted
     */
    Step installNextPart() {
        try {
            if (scan == null) {
                scan = openScan();
            }
            long startBytes = scan.getScannedBytes();
            if (scan.scanChunk(CHECKED_BYTES_PER_STEP, (_, _, _, _) -> {})
                    || scan.scanChangeLog(CHECKED_BYTES_PER_STEP)) {
                return new Step(scan.getScannedBytes() - startBytes, null);
            }
        } catch (CorruptionException damage) {
            throw new DriftException("the copied files are damaged: " + damage.getMessage());
        }
        return new Step(0, installFiles(scan));
    }

    @Override
    public void close() {
        if (scan != null) {
            scan.close();
        }
        if (files != null) {
            files.close();
        }
        scan = null;
        files = null;
        cursor = null;
    }

    private RangeScan openScan() {
        StoreSnapshot snapshot = requireNonNull(files).openStore();
        try {
            return RangeScan.open(snapshot, keyspace)
                    .filter(opened -> opened.getState().getEpoch() == epoch)
                    .orElseThrow(() -> new DriftException("the copied files have no state of epoch " + epoch));
        } catch (RuntimeException failure) {
            snapshot.close();
            throw failure;
        }
    }

    /** The other state records describe the source's replica, and not the range. */
    private RangeState installFiles(RangeScan finishedScan) {
        RangeState copiedState = finishedScan.getState();
        RangeState state = RangeState.decode(keyspace, copiedState.encodeCheckpoint(), copiedState.encodeSchema());
        WriteSet writes = new WriteSet();
        for (RangeKeyspace.StateRecord record : RangeKeyspace.StateRecord.values()) {
            writes.delete(Family.STATE, keyspace.getStateKey(record));
        }
        if (DriftReporter.hasPendingReport(store, keyspace)) {
            DriftReporter.writePendingReport(keyspace, writes);
        }
        state.writeCheckpointIfDue(writes);
        requireNonNull(files).writeRecords(writes);
        files.installStore();
        return state;
    }
}
