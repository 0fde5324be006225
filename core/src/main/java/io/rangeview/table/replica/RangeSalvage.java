package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RangeKeyspace.StateRecord;
import io.rangeview.table.drift.StaleCheckpoint;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImageLogGaps;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.state.RangeState;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies what is readable of one base range from a damaged store to an empty one. It keeps the change log after its last damaged
 * record. A range that has lost rows or images gets a restore marker. One that has lost a record after its checkpoint also gets a
 * {@link StaleCheckpoint}. It blocks on the disk.
 */
public final class RangeSalvage {
    private static final int WRITE_BYTES = 1 << 20;

    private final StoreReader source;
    private final Consumer<WriteSet> target;
    private final RangeKeyspace keyspace;
    private WriteSet writes = new WriteSet();
    private long copiedRecordCount;
    private boolean isIntact = true;
    private boolean skipsReadErrors;

    public RangeSalvage(StoreReader source, Consumer<WriteSet> target, RangeKeyspace keyspace) {
        this.source = source;
        this.target = target;
        this.keyspace = keyspace;
    }

    /** Sets whether a {@linkplain CorruptionException#isReadError read error} counts as damage. By default it ends the copy. Returns this. */
    public RangeSalvage setSkipsReadErrors(boolean isSkipping) {
        skipsReadErrors = isSkipping;
        return this;
    }

    /**
     * Returns false if the copy lacks rows, images or state, so that a snapshot must replace it.
     *
     * @throws CorruptionException if a state record is unreadable, without which the replica cannot resume its Raft log
     */
    public boolean copyRange() {
        boolean hasMarker = copyStateRecord(StateRecord.RESTORE_MARKER) != null;
        copyStateRecord(StateRecord.STALE_CHECKPOINT);
        copyStateRecord(StateRecord.DRIFTED_TABLES);
        copyStateRecord(StateRecord.PENDING_DRIFT_REPORT);
        copyStateRecord(StateRecord.VERIFIED_INDEX);
        copyStateRecord(StateRecord.MERGED_INDEX);
        copyStateRecord(StateRecord.TRIMMED_CANDIDATES);
        byte[] checkpoint = readStateRecord(source, StateRecord.CHECKPOINT);
        byte[] encodedSchema = copyStateRecord(StateRecord.SCHEMA);
        if (checkpoint != null && encodedSchema != null) {
            copyContent(RangeState.decode(keyspace, checkpoint, encodedSchema));
        }
        // An omitted range stays omitted until this last write.
        if (isIntact && !hasMarker) {
            writes.delete(Family.STATE, keyspace.getStateKey(StateRecord.RESTORE_MARKER));
        }
        addRecord(Family.STATE, keyspace.getStateKey(StateRecord.CHECKPOINT), checkpoint);
        target.accept(writes);
        return isIntact;
    }

    /**
     * Returns the records of a replica whose state is unreadable. It keeps its Raft log and its vote, and learns the membership from the log
     * or a snapshot. The lost state may have had a report of drift.
     *
     * @param epoch that of the range's Raft log
     */
    public static WriteSet planLostState(RangeKeyspace keyspace, int epoch) {
        WriteSet records = new WriteSet();
        new StoredRange(epoch, AppliedPosition.EMPTY, null).writeRestoreMarker(keyspace, records);
        DriftReporter.writePendingReport(keyspace, records);
        return records;
    }

    /** Replaces the range in the target with a restore marker. The replica keeps its Raft log, and votes while it waits for rows. */
    public void omitRange(StoreReader targetReader) {
        writes = StoredRange.planDeletion(targetReader, keyspace);
        StoredRange stored = loadSourceRange();
        if (stored != null) {
            stored.writeRestoreMarker(keyspace, writes);
        }
        for (StoreReader store : List.of(source, targetReader)) {
            addRecord(
                    Family.STATE,
                    keyspace.getStateKey(StateRecord.PENDING_DRIFT_REPORT),
                    readStateRecord(store, StateRecord.PENDING_DRIFT_REPORT));
        }
        target.accept(writes);
        writes = new WriteSet();
    }

    /** Returns whether the target has no state of the range, and is at the position where {@link #omitRange} left it. */
    public boolean isOmitted(StoreReader targetReader) {
        if (readStateRecord(targetReader, StateRecord.CHECKPOINT) != null) {
            return false;
        }
        StoredRange actual = StoredRange.load(targetReader, keyspace);
        StoredRange expected = loadSourceRange();
        return actual != null
                && expected != null
                && actual.epoch() == expected.epoch()
                && actual.position().index() == expected.position().index();
    }

    private @Nullable StoredRange loadSourceRange() {
        try {
            return StoredRange.load(source, keyspace);
        } catch (CorruptionException | DecodingException failure) {
            checkIsSkippable(failure);
            byte[] checkpoint = readStateRecord(source, StateRecord.CHECKPOINT);
            byte[] encodedSchema = readStateRecord(source, StateRecord.SCHEMA);
            if (checkpoint == null || encodedSchema == null) {
                throw failure;
            }
            RangeState state = RangeState.decode(keyspace, checkpoint, encodedSchema);
            return new StoredRange(state.getEpoch(), state.getPosition(), null);
        }
    }

    private byte @Nullable [] readStateRecord(StoreReader store, StateRecord record) {
        return store.get(Family.STATE, keyspace.getStateKey(record));
    }

    private void copyContent(RangeState checkpointState) {
        RangeState state = checkpointState;
        try {
            state = requireNonNull(RangeState.load(source, keyspace));
            copyChangeLog(state.getCheckpointIndex());
        } catch (CorruptionException | DecodingException failure) {
            checkIsSkippable(failure);
            isIntact = false;
            new StaleCheckpoint(findAppliedIndex()).writeRecord(keyspace, writes);
        }

        for (int tableId : state.getSchema().listBaseTableIds()) {
            for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS)) {
                copyRecords(family, keyspace.getRowKeys(tableId), (_, _) -> {});
            }
        }
        for (int logId : state.getSchema().listImageLogIds()) {
            copyImageLog(logId, state);
        }
        if (!isIntact) {
            new StoredRange(state.getEpoch(), state.getPosition(), null).writeRestoreMarker(keyspace, writes);
        }
    }

    private void copyImageLog(int logId, RangeState state) {
        var gaps = new ImageLogGaps(keyspace, logId);
        copyRecords(Family.CHANGE_LOG, ImageKeys.getKeys(keyspace, logId, ImagePosition.MIN), gaps::addRecord);
        var log = new ImageLog(source, keyspace, logId);
        if (!isReadable(log::findStart)) {
            isIntact = false;
            gaps.markLostStart(state.getLeaderTimeMicros(), writes);
        }
        if (!isReadable(log::findEnd)) {
            isIntact = false;
            gaps.markLostEnd(state.getPosition().index(), state.getLeaderTimeMicros(), writes);
        }
    }

    private boolean isReadable(Supplier<ImageLog.@Nullable Boundary> boundary) {
        try {
            return boundary.get() != null;
        } catch (CorruptionException failure) {
            checkIsSkippable(failure);
            return false;
        }
    }

    /** The last change log key ends with that index, and can be readable although its value is not. */
    private long findAppliedIndex() {
        try (StoreIterator records = new ChangeLog(source, keyspace).openIterator(0, true)) {
            return records.next()
                    ? new ByteReader(records.getKey(), Long.BYTES, Long.BYTES).readLong()
                    : StaleCheckpoint.UNKNOWN_INDEX;
        } catch (CorruptionException failure) {
            checkIsSkippable(failure);
            return StaleCheckpoint.UNKNOWN_INDEX;
        }
    }

    /** Throws {@link CorruptionException} before it copies anything, if a record after {@code checkpointIndex} is unreadable */
    private void copyChangeLog(long checkpointIndex) {
        long previousRecordCount = copiedRecordCount;
        WriteSet requiredRecords = new WriteSet();
        try (StoreIterator records = new ChangeLog(source, keyspace).openIterator(checkpointIndex + 1, false)) {
            while (records.next()) {
                requiredRecords.put(Family.CHANGE_LOG, records.getKey(), records.getValue());
                copiedRecordCount++;
            }
        }
        target.accept(requiredRecords);

        KeyRange keys = keyspace.getChangeLogKeys(0).withEnd(keyspace.getChangeLogKey(checkpointIndex + 1));
        boolean isWhole =
                copyUntilFailure(Family.CHANGE_LOG, new Scan(keys.start(), keys.end(), true, false), (_, _) -> {})
                        == null;
        // Readers take the applied index from the last record.
        isIntact &= isWhole || copiedRecordCount > previousRecordCount;
    }

    /** A bulk scan reads ahead, and so fails early. Exact scans then approach the damage from both sides. */
    private void copyRecords(Family family, KeyRange keys, BiConsumer<byte[], byte[]> recordListener) {
        Scan remainder = copyUntilFailure(family, new Scan(keys.start(), keys.end(), false, true), recordListener);
        for (boolean isReversed : List.of(false, true)) {
            if (remainder != null) {
                remainder = copyUntilFailure(
                        family, new Scan(remainder.start(), remainder.end(), isReversed, false), recordListener);
            }
        }
        isIntact &= remainder == null;
    }

    /** Returns the part of {@code scan} that was not reached, or null. */
    private @Nullable Scan copyUntilFailure(Family family, Scan scan, BiConsumer<byte[], byte[]> recordListener) {
        Scan remainder = scan;
        try (StoreIterator records =
                source.openIterator(family, scan.start(), scan.end(), scan.isReversed(), scan.isBulkScan())) {
            while (records.next()) {
                byte[] key = records.getKey();
                byte[] value = scan.isBulkScan() ? records.getValue() : readValueIfIntact(records);
                addRecord(family, key, value);
                if (value != null) {
                    recordListener.accept(key, value);
                }
                remainder = scan.continueAfter(key);
            }
            return null;
        } catch (CorruptionException failure) {
            checkIsSkippable(failure);
            return remainder;
        }
    }

    private byte @Nullable [] readValueIfIntact(StoreIterator records) {
        try {
            return records.getValue();
        } catch (CorruptionException failure) {
            checkIsSkippable(failure);
            isIntact = false;
            return null;
        }
    }

    private byte @Nullable [] copyStateRecord(StateRecord record) {
        byte[] value = readStateRecord(source, record);
        addRecord(Family.STATE, keyspace.getStateKey(record), value);
        return value;
    }

    private void addRecord(Family family, byte[] key, byte @Nullable [] value) {
        if (value == null) {
            return;
        }
        writes.put(family, key, value);
        copiedRecordCount++;
        if (writes.getByteCount() >= WRITE_BYTES) {
            target.accept(writes);
            writes = new WriteSet();
        }
    }

    private void checkIsSkippable(RuntimeException failure) {
        if (!skipsReadErrors && failure instanceof CorruptionException damage && damage.isReadError()) {
            throw failure;
        }
    }
}
