package io.rangeview.table.state;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.raft.Membership;
import io.rangeview.replication.Memberships;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchstate.BatchDecisions;
import io.rangeview.table.recent.AttemptMarks;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.recent.SessionTable;
import io.rangeview.table.transaction.IntentTable;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a base replica holds besides its rows and its change log. One thread uses it at a time.
 *
 * <p>It is stored as a checkpoint, which the change log records after it bring up to date, so that applying a write
 * stores only rows and one change log record. A change that the change log does not hold (epoch, membership, schema,
 * large columns, most {@link PendingWork}) forces a checkpoint in the same store write.
 */
public final class RangeState {
    public static final int CHECKPOINT_INTERVAL_ENTRIES = 2048;

    /** The change log after the checkpoint cannot be trimmed. */
    private static final long CHECKPOINT_INTERVAL_BYTES = 4 << 20;

    private final RangeKeyspace keyspace;

    private final TableDigests tableDigests = new TableDigests();
    private final LargeColumns largeColumns = new LargeColumns();
    private final RecentWrites recentWrites = new RecentWrites();
    private final AttemptMarks attemptMarks = new AttemptMarks();
    private final IntentTable intents = new IntentTable();
    private final BatchDecisions batchDecisions = new BatchDecisions();
    private final DeferredColumnDrops deferredDrops = new DeferredColumnDrops();
    private final DeferredTruncations deferredTruncations = new DeferredTruncations();
    private final RowBounds rowBounds = new RowBounds();
    private final Int2ObjectHashMap<ImageLog.Boundary> imageLogEnds = new Int2ObjectHashMap<>();

    private SessionTable sessions = new SessionTable();
    private PendingWork pendingWork = new PendingWork();
    private SchemaCache schemaCache = new SchemaCache();
    private int epoch;
    // The position changes with each entry, so it is no object.
    private long appliedIndex;
    private long appliedTerm;
    private Membership membership;
    private long chain;
    private long leaderTimeMicros;
    private long entryTimestampMicros;
    private EntryFormat entryFormat = EntryFormat.CURRENT;
    private long changeLogBytes;
    private long checkpointIndex;
    private long checkpointChangeLogBytes;
    private boolean needsCheckpoint = true;
    private boolean isSchemaStored;

    /** False only if no column drop or truncation is deferred. It spares each entry the cache misses of both. */
    private boolean mayHaveDeferredChanges = true;

    /** As {@link #mayHaveUnfinishedWork()}. */
    private boolean mayHaveUnfinishedWork = true;

    /** The staged tables whose seal was applied, in ascending order. */
    private volatile List<Integer> sealedTableIds = List.of();

    private long lastSealIndex;
    private volatile RangeSchema schema = new RangeSchema(Schema.EMPTY);

    /** Creates the state of a range without rows at {@code position}. */
    public RangeState(RangeKeyspace keyspace, int epoch, AppliedPosition position) {
        this.keyspace = keyspace;
        this.epoch = epoch;
        this.appliedIndex = position.index();
        this.appliedTerm = position.term();
        this.membership = position.membership();
    }

    /** Returns the state that {@code store} holds for the range, or null if it holds none or only a partial snapshot. */
    public static @Nullable RangeState load(StoreReader store, RangeKeyspace keyspace) {
        byte[] checkpoint = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT));
        byte[] encodedSchema = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.SCHEMA));
        if (checkpoint == null || encodedSchema == null) {
            return null;
        }
        RangeState state = decode(keyspace, checkpoint, encodedSchema);
        state.needsCheckpoint = false;
        state.isSchemaStored = true;
        try (StoreIterator records = new ChangeLog(store, keyspace).openIterator(state.checkpointIndex + 1, false)) {
            while (records.next()) {
                state.replayRecord(records.getValue());
            }
        }
        return state;
    }

    /** A table's digest at the {@code index} of a checkpoint. */
    public record StoredDigest(long index, long digest) {}

    /** Reads one digest of the stored checkpoint, without its schema and sessions. Returns null if there is no checkpoint. */
    public static @Nullable StoredDigest loadTableDigest(StoreReader store, RangeKeyspace keyspace, int tableId) {
        byte[] checkpoint = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT));
        if (checkpoint == null) {
            return null;
        }
        Checkpoint decoded = Checkpoint.decodeCheckpoint(checkpoint);
        TableDigests digests = new TableDigests();
        digests.readDigests(new ByteReader(decoded.tableDigests()));
        return new StoredDigest(decoded.index(), digests.getDigest(tableId));
    }

    /** Decodes {@link #encodeCheckpoint} and {@link #encodeSchema}, as a state that is not stored yet. */
    public static RangeState decode(RangeKeyspace keyspace, byte[] encodedCheckpoint, byte[] encodedSchema) {
        Checkpoint checkpoint = Checkpoint.decodeCheckpoint(encodedCheckpoint);
        Membership membership = Memberships.decodeMembership(checkpoint.membership());
        RangeState state = new RangeState(
                keyspace, checkpoint.epoch(), new AppliedPosition(checkpoint.index(), checkpoint.term(), membership));
        state.checkpointIndex = checkpoint.index();
        state.chain = checkpoint.chain();
        state.leaderTimeMicros = checkpoint.leaderTimeMicros();
        state.entryTimestampMicros = Objects.requireNonNullElse(checkpoint.entryTimestampMicros(), 0L);
        state.sealedTableIds = checkpoint.sealedTableIds();
        state.lastSealIndex = Objects.requireNonNullElse(checkpoint.lastSealIndex(), 0L);
        state.changeLogBytes = checkpoint.changeLogBytes();
        state.checkpointChangeLogBytes = checkpoint.changeLogBytes();
        state.tableDigests.readDigests(new ByteReader(checkpoint.tableDigests()));
        state.largeColumns.readColumns(new ByteReader(checkpoint.largeColumns()));
        state.sessions = SessionTable.readFrom(new ByteReader(checkpoint.sessions()), Checkpoint.VERSION);
        state.pendingWork = PendingWork.readFrom(new ByteReader(checkpoint.pendingWork()));
        state.recentWrites.readWrites(new ByteReader(checkpoint.recentWrites()));
        state.batchDecisions.readDecisions(new ByteReader(checkpoint.batchDecisions()));
        state.rowBounds.readBounds(new ByteReader(checkpoint.rowBounds()));
        state.attemptMarks.readMarks(new ByteReader(checkpoint.attemptMarks()));
        state.intents.replayChanges(checkpoint.intents());
        state.deferredDrops.addDrops(checkpoint.deferredDrops());
        state.deferredTruncations.addTruncations(checkpoint.deferredTruncations());
        state.pendingWork.setHasDueTruncation(state.findDueTruncation() != null);
        state.schema = state.extendSchema(RangeSchema.decodeSchema(encodedSchema));
        return state;
    }

    public byte[] encodeCheckpoint() {
        var checkpoint = new Checkpoint(
                epoch,
                appliedIndex,
                appliedTerm,
                membership.toBytes(),
                chain,
                leaderTimeMicros,
                changeLogBytes,
                tableDigests.toBytes(),
                largeColumns.toBytes(),
                sessions.toBytes(),
                pendingWork.toBytes(),
                recentWrites.toBytes(),
                batchDecisions.toBytes(),
                rowBounds.toBytes(),
                attemptMarks.toBytes(),
                intents.encodeState(),
                deferredDrops.listDrops(),
                deferredTruncations.listTruncations(),
                entryTimestampMicros == 0 ? null : entryTimestampMicros,
                sealedTableIds,
                lastSealIndex == 0 ? null : lastSealIndex);
        return checkpoint.encodeCheckpoint();
    }

    public byte[] encodeSchema() {
        return schema.getEncodedSchema();
    }

    public void writeCheckpoint(WriteSet writes) {
        needsCheckpoint = true;
        writeCheckpointIfDue(writes);
    }

    /** Adds a checkpoint to {@code writes} if one is due. */
    public void writeCheckpointIfDue(WriteSet writes) {
        writeCheckpointIfDue(writes, CHECKPOINT_INTERVAL_ENTRIES);
    }

    public void writeCheckpointIfDue(WriteSet writes, int intervalEntries) {
        if (!isSchemaStored) {
            writes.put(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.SCHEMA), encodeSchema());
            isSchemaStored = true;
        }
        if (rowBounds.takeChange()
                || needsCheckpoint
                || appliedIndex - checkpointIndex >= intervalEntries
                || changeLogBytes - checkpointChangeLogBytes >= CHECKPOINT_INTERVAL_BYTES) {
            writes.put(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT), encodeCheckpoint());
            checkpointIndex = appliedIndex;
            checkpointChangeLogBytes = changeLogBytes;
            needsCheckpoint = false;
        }
    }

    /** Continues from the same rows in {@code newEpoch}, with {@code newMembership} as its founding membership. */
    public void startEpoch(int newEpoch, Membership newMembership) {
        epoch = newEpoch;
        membership = newMembership;
        needsCheckpoint = true;
    }

    /** Advances the position to at least {@code index} without applying entries, because the rows already contain them. */
    public void skipToIndex(long index) {
        appliedIndex = Math.max(index, appliedIndex);
        needsCheckpoint = true;
    }

    /** Shares this and later schemas with the other ranges that use {@code cache}. */
    public void useSchemaCache(SchemaCache cache) {
        schemaCache = cache;
        schema = extendSchema(cache.getRangeSchema(schema.getSchema()));
    }

    /** Returns the cached ends of the image logs, by log id. They are not part of the checkpoint. */
    public Int2ObjectHashMap<ImageLog.Boundary> getImageLogEnds() {
        return imageLogEnds;
    }

    public SchemaCache getSchemaCache() {
        return schemaCache;
    }

    public RangeKeyspace getKeyspace() {
        return keyspace;
    }

    public int getEpoch() {
        return epoch;
    }

    public AppliedPosition getPosition() {
        return new AppliedPosition(appliedIndex, appliedTerm, membership);
    }

    /** Returns the index of the entry that is being applied, or between entries that of the next. */
    public long getEntryIndex() {
        return appliedIndex + 1;
    }

    public long getChain() {
        return chain;
    }

    public long getLeaderTimeMicros() {
        return leaderTimeMicros;
    }

    /**
     * Returns the timestamp of the latest command, or 0 before {@link EntryFormat#FORMAT_8}. It is the leader's time, which can fall,
     * raised above the previous timestamp. So it rises with each command, and is equal on all replicas.
     */
    public long getEntryTimestampMicros() {
        return entryTimestampMicros;
    }

    public long getChangeLogBytes() {
        return changeLogBytes;
    }

    public long getCheckpointIndex() {
        return checkpointIndex;
    }

    /** Returns the sum of the hashes of the table's records in this range. */
    public long getTableDigest(int tableId) {
        return tableDigests.getDigest(tableId);
    }

    /** Returns the sum of the digests of all but the internal tables. */
    public long sumTableDigests() {
        return schema.listSchemaTableIds().stream()
                .mapToLong(this::getTableDigest)
                .sum();
    }

    /** Returns whether the table is staged, and its seal was applied. Any thread may call this. */
    public boolean isSealed(int tableId) {
        return sealedTableIds.contains(tableId);
    }

    /**
     * Returns whether the table, or the owner of an expiry index, is staged and has no row that counts. The store may hold rows of a bulk load
     * for it, which no reader may use.
     */
    public boolean isUnsealed(int tableId) {
        int ownerId = InternalTables.getOwnerId(tableId);
        return schema.isStaged(ownerId) && !isSealed(ownerId) && getTableDigest(ownerId) == 0;
    }

    /** Returns the {@link RangeSchema#listBaseTableIds} whose stored rows must match their digests. */
    public List<Integer> listDigestedTableIds() {
        return schema.listBaseTableIds().stream()
                .filter(tableId -> !isUnsealed(tableId))
                .toList();
    }

    /** Returns the index of the last seal, or 0. The change log does not name its rows. */
    public long getLastSealIndex() {
        return lastSealIndex;
    }

    /** Makes the rows of {@code seal} count, as of the current entry. All its tables must be {@linkplain #isUnsealed unsealed}. */
    public void addSeal(TableSeal seal) {
        for (TableSeal.SealedTable table : seal.tables()) {
            setTableDigest(table.tableId(), table.digest());
            setTableDigest(InternalTables.getExpiryIndexId(table.tableId()), table.expiryDigest());
            table.largeColumnIds().forEach(columnId -> addLargeColumn(table.tableId(), columnId));
        }
        rowBounds.addBounds(seal.rowBounds(), leaderTimeMicros);
        setNextExpirySeconds(Math.min(pendingWork.getNextExpirySeconds(), seal.firstExpirySeconds()));
        sealedTableIds = Stream.concat(sealedTableIds.stream(), seal.listTableIds().stream())
                .sorted()
                .toList();
        lastSealIndex = getEntryIndex();
    }

    /** Returns the latest schema. Any thread may call this; a schema shows here before its effects reach the store. */
    public RangeSchema getSchema() {
        return schema;
    }

    public LargeColumns getLargeColumns() {
        return largeColumns;
    }

    void setTableDigest(int tableId, long digest) {
        tableDigests.addDelta(tableId, digest - getTableDigest(tableId));
        needsCheckpoint = true;
    }

    public void addLargeColumn(int tableId, int columnId) {
        needsCheckpoint |= largeColumns.addColumn(tableId, columnId);
    }

    /** Any thread may use the result. */
    public RowBounds getRowBounds() {
        return rowBounds;
    }

    public PendingWork getPendingWork() {
        return pendingWork;
    }

    /**
     * Returns false only if the range has no intent, unfinished delete or logged batch, and no deferred truncation. A write then needs
     * none of their objects, each of which would be a cache miss.
     */
    public boolean mayHaveUnfinishedWork() {
        assert mayHaveUnfinishedWork || !hasUnfinishedWork() : "range " + keyspace.range() + " has unexpected work";
        return mayHaveUnfinishedWork;
    }

    /** Call this before an entry does anything but apply a write. It holds until the end of that entry. */
    public void expectUnfinishedWork() {
        mayHaveUnfinishedWork = true;
    }

    private boolean hasUnfinishedWork() {
        return intents.hasIntents()
                || !pendingWork.getDeletes().isEmpty()
                || pendingWork.getBatchCount() > 0
                || hasDeferredTruncations();
    }

    public Collection<PendingDelete> getPendingDeletes() {
        return mayHaveUnfinishedWork() ? pendingWork.getDeletes() : List.of();
    }

    public SessionTable getSessions() {
        return sessions;
    }

    public RecentWrites getRecentWrites() {
        return recentWrites;
    }

    public IntentTable getIntents() {
        return intents;
    }

    public AttemptMarks getAttemptMarks() {
        return attemptMarks;
    }

    public BatchDecisions getBatchDecisions() {
        return batchDecisions;
    }

    public void advanceResendTime() {
        needsCheckpoint |= sessions.getAppliedHashes().advanceTime(leaderTimeMicros);
    }

    public void setSweep(int tableId, @Nullable KeyRange remainingKeys) {
        pendingWork.setSweep(tableId, remainingKeys);
        needsCheckpoint = true;
    }

    /** Makes later steps replace the partial rows of an aggregate view by new ones, unless it has been dropped. */
    public void restartAggregateSweep(int viewId) {
        int tableId = InternalTables.getPartialTableId(viewId);
        if (schema.findAggregate(viewId) != null) {
            setSweep(tableId, keyspace.getRowKeys(tableId));
        }
    }

    public void setNextExpirySeconds(long seconds) {
        pendingWork.setNextExpirySeconds(seconds);
        needsCheckpoint = true;
    }

    public void addPendingDelete(PendingDelete pendingDelete) {
        expectUnfinishedWork();
        pendingWork.addDelete(pendingDelete);
        needsCheckpoint = true;
    }

    public @Nullable PendingDelete pollPendingDelete() {
        needsCheckpoint = true;
        return pendingWork.pollDelete();
    }

    public void setSchema(RangeSchema rangeSchema) {
        schema = rangeSchema;
        Schema newSchema = rangeSchema.getSchema();
        sealedTableIds = sealedTableIds.stream().filter(rangeSchema::isStaged).toList();
        tableDigests.removeDroppedTables(newSchema);
        pendingWork.removeDroppedTables(newSchema);
        deferredTruncations.markMissingChanges(rangeSchema, intents, pendingWork);
        largeColumns.removeDroppedTables(newSchema);
        rowBounds.removeDroppedTables(newSchema);
        isSchemaStored = false;
        needsCheckpoint = true;
    }

    /** Notes the columns that the current entry has dropped since {@code oldSchema}. {@link #startDueSweeps} removes their cells. */
    public void addColumnDrops(RangeSchema oldSchema) {
        mayHaveDeferredChanges = true;
        for (int tableId : oldSchema.listSchemaTableIds()) {
            BaseTable table = schema.findBaseTable(tableId);
            if (table != null) {
                deferredDrops.addDrop(
                        requireNonNull(oldSchema.findBaseTable(tableId)).getTable(),
                        table.getTable(),
                        appliedIndex + 1);
            }
        }
        deferredDrops.removeDueDrops(schema.getSchema(), intents).forEach(this::startSweep);
        schema = extendSchema(schema);
    }

    /** Starts the sweeps of the {@link DeferredColumnDrops} whose earlier parts are gone. */
    public void startDueSweeps() {
        if (!mayHaveDeferredChanges) {
            return;
        }
        mayHaveDeferredChanges = !deferredDrops.isEmpty() || !deferredTruncations.isEmpty();
        List<Integer> tableIds =
                deferredDrops.isEmpty() ? List.of() : deferredDrops.removeDueDrops(schema.getSchema(), intents);
        if (!tableIds.isEmpty()) {
            tableIds.forEach(this::startSweep);
            useSchemaCache(schemaCache);
            needsCheckpoint = true;
        }
    }

    /**
     * Returns whether the stream must not show the truncation of {@code oldTableId} yet, which the current entry has applied. Call {@link
     * #addColumnDrops} afterwards.
     */
    public boolean tryDeferTruncation(int streamId, int oldTableId, int newTableId) {
        boolean isDeferred = deferredTruncations.containsStream(streamId)
                || (entryFormat.isAtLeast(EntryFormat.FORMAT_7)
                        && DeferredTruncations.hasUnfinishedWrite(oldTableId, intents, pendingWork));
        if (isDeferred) {
            mayHaveDeferredChanges = true;
            deferredTruncations.addTruncations(List.of(new DeferredTruncations.Truncation(
                    streamId, oldTableId, newTableId, appliedIndex + 1, false, null)));
            deferredTruncations.markMissingChanges(schema, intents, pendingWork);
        }
        return isDeferred;
    }

    public boolean hasDeferredTruncations() {
        return mayHaveDeferredChanges && !deferredTruncations.isEmpty();
    }

    public DeferredTruncations getDeferredTruncations() {
        return deferredTruncations;
    }

    /** Returns a deferred truncation whose earlier writes are finished, or null. */
    public DeferredTruncations.@Nullable Truncation findDueTruncation() {
        return hasDeferredTruncations() ? deferredTruncations.findDueTruncation(intents, pendingWork) : null;
    }

    /** @param newTruncation null once the stream has {@code oldTruncation} and its backlog */
    public void replaceTruncation(
            DeferredTruncations.Truncation oldTruncation, DeferredTruncations.@Nullable Truncation newTruncation) {
        deferredTruncations.replaceTruncation(oldTruncation, newTruncation);
        pendingWork.setHasDueTruncation(findDueTruncation() != null);
        if (newTruncation == null || oldTruncation.backlogStart() == null) {
            useSchemaCache(schemaCache);
        }
        needsCheckpoint = true;
    }

    private RangeSchema extendSchema(RangeSchema plainSchema) {
        return deferredTruncations.extendSchema(deferredDrops.extendSchema(plainSchema));
    }

    private void startSweep(int tableId) {
        if (schema.findBaseTable(tableId) != null) {
            setSweep(tableId, keyspace.getRowKeys(tableId));
        }
    }

    /** Returns the format of the entry that is being applied. It is not stored. */
    public EntryFormat getEntryFormat() {
        return entryFormat;
    }

    public void setEntryFormat(EntryFormat format) {
        if (entryFormat != format) {
            entryFormat = format;
        }
    }

    /** Loads the state that a write needs into the processor's cache, and returns a meaningless value. */
    public long prefetchWriteState(WriteId id, long writerBits) {
        return sessions.prefetchSession(id)
                + recentWrites.prefetchWriter(writerBits)
                + attemptMarks.prefetchWriter(writerBits)
                + tableDigests.prefetchDigests()
                + keyspace.range()
                + (rowBounds.hasChange() ? 1 : 0);
    }

    /** Takes the leader's time from a command, whose format must be set. */
    public void startCommand(long micros) {
        leaderTimeMicros = micros;
        if (entryFormat.isAtLeast(EntryFormat.FORMAT_8)) {
            entryTimestampMicros = Math.max(micros, entryTimestampMicros + 1);
        }
    }

    /** @param recentWriteEncoding that of the {@link EntryChanges#recentWrite}, if there is one */
    public void addEntry(Entry entry, EntryChanges changes, ByteSlice recentWriteEncoding) {
        if (entry.type() == EntryType.MEMBERSHIP) {
            membership = getPosition().advance(entry).membership();
            needsCheckpoint = true;
        }
        appliedIndex = entry.index();
        appliedTerm = entry.term();
        addChanges(changes, recentWriteEncoding);
        mayHaveUnfinishedWork = mayHaveUnfinishedWork && hasUnfinishedWork();
    }

    public void addChangeLogBytes(long byteCount) {
        changeLogBytes += byteCount;
    }

    private void replayRecord(byte[] encodedRecord) {
        ChangeLogRecord record = ChangeLogRecord.decode(encodedRecord);
        if (record.firstIndex() != appliedIndex + 1) {
            throw new CorruptionException("the change log of range " + keyspace.range() + " continues at index "
                    + record.firstIndex() + " after index " + appliedIndex);
        }
        for (EntryChanges changes : record.entries()) {
            RecentWrite write = changes.recentWrite();
            addChanges(changes, write == null ? new ByteSlice() : new ByteSlice(write.toBytes()));
        }
        record.listIntentChanges().forEach(intents::replayChanges);
        appliedIndex = record.getLastIndex();
        appliedTerm = record.lastTerm();
        leaderTimeMicros = record.leaderTimeMicros();
        entryTimestampMicros = record.lastTimestampMicros();
        changeLogBytes += encodedRecord.length;
    }

    private void addChanges(EntryChanges changes, ByteSlice recentWriteEncoding) {
        chain = changes.chain();
        if (changes.outcome() != null) {
            sessions.addOutcome(changes.outcome());
            if (changes.blocksResends()) {
                sessions.getAppliedHashes().addHash(changes.outcome().id().resendHash());
            }
        }
        if (changes.recentWrite() != null) {
            recentWrites.addWrite(changes.recentWrite(), recentWriteEncoding);
        }
        if (changes.attemptMark() != null) {
            attemptMarks.addMark(changes.attemptMark());
        }
        if (changes.batchDecision() != null) {
            batchDecisions.addDecision(
                    changes.batchDecision(),
                    pendingWork.getBatchCount(),
                    index -> pendingWork.findBatch(index) != null);
        }
        for (int index = 0; index < changes.rowChanges().size(); index++) {
            RowChange change = changes.rowChanges().get(index);
            int tableId = RowKeys.getTableId(change.rowKey());
            tableDigests.addDelta(tableId, change.digestDelta());
            if (InternalTables.isInternal(tableId)) {
                pendingWork.addInternalChange(change.rowKey());
            }
        }
    }
}
