package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.storage.KeyBatch;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.HeaderPages;
import io.rangeview.table.edit.StampOrigin;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.PartitionToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the rows that applying some entries will read, and tells whether an entry reads nothing else. Apply changes the {@link RangeState}
 * in the middle of an entry, so an entry that has started on a shard's loop cannot be abandoned at a miss. Reusable; not thread-safe.
 *
 * <p>Invariant: if {@link #addEntry} returns true for the next entry of a range and no record {@link #refersToOtherKeys}, apply reads only {@link #getKeys} and {@link #listPartialKeys} from the store, and opens no
 * iterator. A wrong prediction would block the caller, and change no result.
 */
public final class ReadSet {
    /** The most rows that a small write names, in its operations and conditions. */
    public static final int MAX_SMALL_WRITE_ROW_COUNT = 16;

    /** Decoding a larger command twice would cost more than its prefetch saves. */
    public static final int MAX_SMALL_WRITE_BYTES = 16 << 10;

    /** A short command can name thousands of rows under a long partition key. */
    private static final int MAX_KEY_BYTES = 1 << 20;

    /** Bounds the memory of the commands that {@link #addUpcomingEntries} decodes. */
    private static final int MAX_UPCOMING_BYTES = 128 << 10;

    private static final int MAX_UPCOMING_ENTRY_COUNT = 128;

    private final KeyBatch keys = new KeyBatch();
    private final BitSet headerKeyIndexes = new BitSet();
    private final ByteWriter key = new ByteWriter();

    /** The accepted entries, so that apply need not decode them again. It has not taken those from {@link #nextEntryIndex} on. */
    private List<DecodedEntry> decodedEntries = new ArrayList<>(0);

    private int nextEntryIndex;
    private int decodedBytes;

    /** Keeps the compiler from removing the loads of {@link #prefetchStates}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    private record DecodedEntry(byte[] payload, Command command, RangeState state) {}

    /** Of the accepted writes, those to a table with an aggregate view. */
    private final List<AggregatedWrite> aggregatedWrites = new ArrayList<>(0);

    /** @param firstKeyIndex that of the key of its first operation */
    private record AggregatedWrite(Command.Write command, BaseTable table, RangeKeyspace keyspace, int firstKeyIndex) {}

    /** Returns the keys of the partition headers and rows that the added writes name. A key may occur more than once. */
    public KeyBatch getKeys() {
        return keys;
    }

    public void clearKeys() {
        keys.clearKeys();
        headerKeyIndexes.clear();
        aggregatedWrites.clear();
        if (!decodedEntries.isEmpty()) {
            decodedEntries = new ArrayList<>();
            nextEntryIndex = 0;
            decodedBytes = 0;
        }
    }

    /** Returns whether the stored record of the key at {@code keyIndex}, a part of {@code array}, may make apply read keys outside this set. */
    public boolean refersToOtherKeys(int keyIndex, byte[] array, int offset, int length) {
        try {
            return headerKeyIndexes.get(keyIndex)
                    && HeaderPages.hasMarker(
                            PartitionHeader.decode(Arrays.copyOfRange(array, offset, offset + length)));
        } catch (DecodingException _) {
            return true; // Apply reports the damage.
        }
    }

    /** Returns the command of {@code payload} if this set has decoded it, and otherwise null. It then skips the earlier commands. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    Command takeCommand(byte[] payload) {
        for (int index = nextEntryIndex; index < decodedEntries.size(); index++) {
            if (decodedEntries.get(index).payload() == payload) {
                nextEntryIndex = index + 1;
                return decodedEntries.get(index).command();
            }
        }
        return null;
    }

    /**
     * Returns the keys of the partial rows that the batch with the keys in {@code [startIndex, endIndex)} may also read, or null if they are unknown.
     *
     * @param recordFinder returns the stored record of a key index, or null if there is none
     */
    public @Nullable List<byte[]> listPartialKeys(
            int startIndex, int endIndex, IntFunction<byte @Nullable []> recordFinder) {
        PartialRowPredictor predictor = null;
        for (int writeIndex = 0; writeIndex < aggregatedWrites.size(); writeIndex++) {
            AggregatedWrite write = aggregatedWrites.get(writeIndex);
            if (write.firstKeyIndex() < startIndex || write.firstKeyIndex() >= endIndex) {
                continue;
            }
            List<RowOperation> operations = write.command().write().operations();
            for (int index = 0; index < operations.size(); index++) {
                int keyIndex = write.firstKeyIndex() + index;
                byte[] record = recordFinder.apply(keyIndex);
                if (predictor == null
                        && PartialRowPredictor.changesNoPartialRow(write.table(), operations.get(index), record)) {
                    continue;
                }
                predictor = predictor == null ? new PartialRowPredictor(write.keyspace()) : predictor;
                byte[] rowKey = keys.getKey(keyIndex, new ByteSlice()).toByteArray();
                if (!predictor.addOperation(write.command(), write.table(), operations.get(index), rowKey, record)) {
                    return null;
                }
            }
        }
        return predictor == null ? List.of() : predictor.getKeys();
    }

    /** Returns copies of the keys. */
    public List<byte[]> listRowKeys() {
        List<byte[]> rowKeys = new ArrayList<>(keys.getKeyCount());
        ByteSlice slice = new ByteSlice();
        for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
            rowKeys.add(keys.getKey(keyIndex, slice).toByteArray());
        }
        return rowKeys;
    }

    /**
     * Adds the keys of a command, unless it was planned with another schema. Any thread may call this.
     *
     * @param schema that of the command's range, at any earlier index
     */
    public void addCommand(byte[] payload, RangeSchema schema) {
        addKeys(findSmallWrite(payload), schema);
    }

    /**
     * As {@link #addCommand}, and returns whether {@code entry} is small and reads only keys of this set, so that it may run on a loop. No
     * other thread may apply entries to {@code state} meanwhile.
     *
     * @param entry follows the position of {@code state}, or entries of the same batch for which this has returned true
     */
    public boolean addEntry(Entry entry, RangeState state) {
        if (entry.type() != EntryType.COMMAND) {
            return true;
        }
        int firstKeyIndex = keys.getKeyCount();
        Command command = findSmallWrite(entry.payload());
        BaseTable table = addKeys(command, state.getSchema());
        if (table == null || !(command instanceof Command.Write write) || !readsOnlyKeys(write, table, state)) {
            return false;
        }
        decodedEntries.add(new DecodedEntry(entry.payload(), write, state));
        if (!table.getAggregates().isEmpty()) {
            int headerKeyCount = table.getTable().clusteringKey().isEmpty() ? 0 : 1;
            aggregatedWrites.add(
                    new AggregatedWrite(write, table, state.getKeyspace(), firstKeyIndex + headerKeyCount));
        }

        return true;
    }

    /**
     * Decodes the small writes among the next {@code entries} of {@code state}, up to a limit, and adds their keys. No other thread may
     * apply entries to {@code state} meanwhile.
     */
    public void addUpcomingEntries(List<Entry> entries, RangeState state) {
        for (int index = 0;
                index < entries.size()
                        && decodedEntries.size() < MAX_UPCOMING_ENTRY_COUNT
                        && decodedBytes < MAX_UPCOMING_BYTES;
                index++) {
            Entry entry = entries.get(index);
            Command command = entry.type() == EntryType.COMMAND ? findSmallWrite(entry.payload()) : null;
            if (command != null) {
                addKeys(command, state.getSchema());
                decodedEntries.add(new DecodedEntry(entry.payload(), command, state));
                decodedBytes += entry.payload().length;
            }
        }
    }

    /** Brings what the decoded writes need of their ranges' states into the processor's cache, so that the misses of all ranges overlap. */
    public void prefetchStates() {
        long sum = 0;
        for (int index = 0; index < decodedEntries.size(); index++) {
            DecodedEntry entry = decodedEntries.get(index);
            if (entry.command() instanceof Command.Write write) {
                sum += entry.state()
                        .prefetchWriteState(
                                write.id(),
                                StampOrigin.toWriterBits(
                                        write.write().timestamp().writerId()));
            }
        }
        prefetchedSum = sum;
    }

    private boolean readsOnlyKeys(Command.Write write, BaseTable table, RangeState state) {
        return keys.getByteCount() < MAX_KEY_BYTES
                && namesFewRows(write, table)
                && !needsUnfinishedWork(write.write(), state)
                && !mayBeLateResend(write, state)
                && !mayFindImageLogEnd(table, state)
                && !state.getRowBounds().mayRefuseWrite(write.write().tableId(), WriteTimestamp.NONE)
                && !mayLoadLargeCell(write.write(), table, state);
    }

    /** Apply reports a malformed command. */
    private static @Nullable Command findSmallWrite(byte[] payload) {
        try {
            return payload.length <= MAX_SMALL_WRITE_BYTES ? Command.findWrite(payload) : null;
        } catch (DecodingException _) {
            return null;
        }
    }

    /** Returns the table of the keys, or null if it has added none. */
    private @Nullable BaseTable addKeys(@Nullable Command command, RangeSchema schema) {
        if (command instanceof Command.Write write) {
            return addKeys(write.write(), schema);
        }
        return command instanceof Command.Transaction step
                        && step.request() instanceof TransactionRequest.Prepare prepare
                ? addKeys(prepare.write(), schema)
                : null;
    }

    private @Nullable BaseTable addKeys(PartitionWrite write, RangeSchema schema) {
        BaseTable baseTable = schema.findBaseTable(write.tableId());
        if (baseTable == null
                || write.schemaVersion() < baseTable.getPlanVersion()
                || write.schemaVersion() > schema.getSchema().version()) {
            return null;
        }
        Table table = baseTable.getTable();
        key.truncate(0);
        RowKeys.writePartitionPrefix(table, write.partitionKey(), key);
        int prefixLength = key.getLength();
        if (!table.clusteringKey().isEmpty()) {
            RowKeys.writeHeaderSuffix(key);
            headerKeyIndexes.set(keys.getKeyCount());
            addKey(prefixLength);
        }
        for (int index = 0; index < write.operations().size(); index++) {
            addRowKey(table, findClustering(write.operations().get(index)), prefixLength);
        }
        if (write.conditions() != null) {
            addRowKey(table, table.clusteringKey().isEmpty() ? null : List.of(), prefixLength);
            for (Condition condition : write.conditions().conditions()) {
                addRowKey(table, condition.clustering(), prefixLength);
            }
        }
        return baseTable;
    }

    private void addRowKey(Table table, @Nullable List<byte[]> clustering, int prefixLength) {
        if (clustering != null) {
            RowKeys.writeRowSuffix(table, clustering, key);
            addKey(prefixLength);
        }
    }

    private void addKey(int prefixLength) {
        if (keys.getByteCount() < MAX_KEY_BYTES) {
            keys.addKey(key.getArray(), 0, key.getLength());
        }
        key.truncate(prefixLength);
    }

    private static @Nullable List<byte[]> findClustering(RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> upsert.clustering();
            case RowOperation.DeleteRow deletion -> deletion.clustering();
            case RowOperation.DeleteRange _ -> null;
            case RowOperation.Timestamped timestamped -> findClustering(timestamped.operation());
        };
    }

    /** A failed condition on static cells returns the partition's first row, and only a scan finds that. */
    private static boolean namesFewRows(Command.Write command, BaseTable table) {
        PartitionWrite write = command.write();
        List<Condition> conditions =
                write.conditions() == null ? List.of() : write.conditions().conditions();
        if ((command.kind() != WriteKind.PLAIN && command.kind() != WriteKind.CONDITIONAL)
                || command.uncertaintySeconds() != 0
                || write.operations().size() + conditions.size() > MAX_SMALL_WRITE_ROW_COUNT) {
            return false;
        }
        for (int index = 0; index < write.operations().size(); index++) {
            if (deletesInterval(write.operations().get(index), table)) {
                return false;
            }
        }
        return write.conditions() == null
                || !conditions.stream().map(Condition::clustering).allMatch(table::isStaticClustering);
    }

    private static boolean deletesInterval(RowOperation operation, BaseTable table) {
        return switch (operation) {
            case RowOperation.Upsert _ -> false;
            case RowOperation.DeleteRow deletion -> table.isStaticClustering(deletion.clustering());
            case RowOperation.DeleteRange _ -> true;
            case RowOperation.Timestamped timestamped -> deletesInterval(timestamped.operation(), table);
        };
    }

    private static boolean needsUnfinishedWork(PartitionWrite write, RangeState state) {
        return state.mayHaveUnfinishedWork()
                && (!state.getPendingDeletes().isEmpty()
                        || state.hasDeferredTruncations()
                        || state.getIntents().findQueue(PartitionToken.fromWrite(write)) != null);
    }

    /** Includes each write for which {@link ResendCheck#isNewInEmptyPartition} can hold, which scans its partition. */
    private static boolean mayBeLateResend(Command.Write command, RangeState state) {
        long resendHash = command.id().resendHash();
        WriteTimestamp timestamp = command.write().timestamp();
        Attempt attempt = timestamp.attempt();
        return resendHash != 0
                && attempt != null
                && (attempt.sendMicros() < command.leaderTimeMicros() - ClusterClock.TOLERANCE_MICROS
                        || state.getSessions()
                                .getAppliedHashes()
                                .mayContainHash(
                                        resendHash, timestamp.issueTime().isDelayed()));
    }

    private static boolean mayFindImageLogEnd(BaseTable table, RangeState state) {
        return (state.getSchema().isArchived() && !state.getImageLogEnds().containsKey(ImageLog.ARCHIVE_LOG_ID))
                || (table.getStreamId() != ChangeStreams.NO_STREAM
                        && !state.getImageLogEnds().containsKey(ChangeStreams.getChangeLogId(table.getStreamId())));
    }

    private static boolean mayLoadLargeCell(PartitionWrite write, BaseTable table, RangeState state) {
        long largeMask = state.getLargeColumns().getColumnMask();
        if (largeMask == 0
                || ((largeMask & table.getLoadedColumnMask()) == 0 && write.conditions() == null && !mayTie(write))) {
            return false;
        }
        List<Integer> largeColumnIds = state.getLargeColumns().getColumnIds(write.tableId());
        for (int index = 0; index < largeColumnIds.size(); index++) {
            if (mayLoadLargeCell(write, table, largeColumnIds.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayLoadLargeCell(PartitionWrite write, BaseTable table, int columnId) {
        Column column = table.findColumn(columnId);
        if (table.getStreamId() != ChangeStreams.NO_STREAM
                || (column != null && column.type().isMultiCell())
                || (write.conditions() != null && readsColumn(write.conditions(), columnId))) {
            return true;
        }
        for (int index = 0; index < table.getViews().size(); index++) {
            ViewFunction view = table.getViews().get(index);
            if (view.readsValue(columnId) || (view.copiesLargeCell(columnId) && mayInsertViewRow(write, view))) {
                return true;
            }
        }
        // The stored value decides a tie of explicit timestamps.
        boolean isExplicit = write.timestamp().source() == WriteTimestamp.Source.EXPLICIT;
        for (int index = 0; index < write.operations().size(); index++) {
            RowOperation operation = write.operations().get(index);
            if (operation instanceof RowOperation.Timestamped
                    || (isExplicit && writesColumn(operation, id -> id == columnId))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayTie(PartitionWrite write) {
        boolean mayTie = write.timestamp().source() == WriteTimestamp.Source.EXPLICIT;
        for (int index = 0; index < write.operations().size(); index++) {
            mayTie |= write.operations().get(index) instanceof RowOperation.Timestamped;
        }
        return mayTie;
    }

    private static boolean readsColumn(Conditions conditions, int columnId) {
        return conditions.resultColumnIds().contains(columnId)
                || conditions.conditions().stream()
                        .anyMatch(condition ->
                                condition instanceof Condition.ColumnMatches matches && matches.columnId() == columnId);
    }

    /** Returns whether a view row may get a new key while its base row keeps a cell. */
    private static boolean mayInsertViewRow(PartitionWrite write, ViewFunction view) {
        for (int index = 0; index < write.operations().size(); index++) {
            if (writesColumn(write.operations().get(index), view::readsValue)) {
                return true;
            }
        }
        return view.hasNullFilter();
    }

    private static boolean writesColumn(RowOperation operation, IntPredicate columnIds) {
        if (operation instanceof RowOperation.Upsert upsert) {
            for (int index = 0; index < upsert.assignments().size(); index++) {
                if (columnIds.test(upsert.assignments().get(index).columnId())) {
                    return true;
                }
            }
            for (int index = 0; index < upsert.elementUpdates().size(); index++) {
                if (columnIds.test(upsert.elementUpdates().get(index).columnId())) {
                    return true;
                }
            }
        }
        return false;
    }
}
