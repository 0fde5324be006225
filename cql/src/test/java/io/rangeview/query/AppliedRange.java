package io.rangeview.query;

import io.rangeview.codec.ByteReader;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.read.GroupReader;
import io.rangeview.table.read.ReferencingResult;
import io.rangeview.table.read.RowReader;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.OmittedRowException;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.state.RangeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** All base rows in one range, changed and read by the production code, without Raft. Each read computes its view. */
final class AppliedRange {
    private static final RangeKeyspace KEYSPACE = new RangeKeyspace(new RangeLayout(1), 0);

    private final SortedMapStore store = new SortedMapStore();
    private final RangeState state = new RangeState(KEYSPACE, 0, AppliedPosition.EMPTY);
    private final Map<SnapshotId, StoreReader> snapshotsById = new HashMap<>();
    private final NavigableMap<Long, List<ViewKeyChange>> keyChangesByMicros = new TreeMap<>();
    private long nextSnapshotNumber;
    private long nowMicros = QueryFixture.NOW.toEpochMilli() * 1000;
    private long viewDeltaCount;
    private long writeCount;

    void advanceTime(Duration duration) {
        nowMicros += TimeUnit.MICROSECONDS.convert(duration);
    }

    List<ViewKeyChange> listKeyChanges(long sinceMicros) {
        return keyChangesByMicros.tailMap(sinceMicros).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    long getNowMicros() {
        return nowMicros;
    }

    long getViewDeltaCount() {
        return viewDeltaCount;
    }

    void applySchema(Schema schema) {
        applyCommand(Command.encodeSetSchema(nowMicros, new RangeSchema(schema)));
        while (state.getPendingWork().getSummary().hasSweeps()) {
            applyCommand(Command.encodeContinueSweep(nowMicros));
        }
    }

    /** Returns the rows on which the write's conditions failed, or null. Throws the write's failure. */
    ReadResult applyWrite(WriteKind kind, PartitionWrite write) {
        WriteId id = new WriteId(1, writeCount, writeCount++, kind.isCheck() ? 0 : write.resendHash());
        List<WriteOutcome> outcomes =
                applyCommand(Command.encodeWrite(++nowMicros, id, EncodedWrite.create(kind, write)));
        while (outcomes.isEmpty()) {
            outcomes = applyCommand(Command.encodeContinueDelete(nowMicros));
        }
        if (outcomes.getFirst().failure() != null) {
            throw outcomes.getFirst().failure();
        }
        return outcomes.getFirst().currentRows();
    }

    ReadResult readRows(ReadRequest request, int maxRowCount, List<String> warnings) {
        ViewFunction view = state.getSchema().findView(request.tableId());
        ReadRequest shortRequest = request.createBucketRead(
                        request.keys(), Math.min(request.rowLimit(), maxRowCount), 1)
                .withNowSeconds(TimeUnit.MICROSECONDS.toSeconds(nowMicros));
        try {
            List<SnapshotId> snapshotIds = request.snapshotIds();
            if (request.retention().startsPage() && !snapshotsById.containsKey(snapshotIds.getFirst())) {
                throw RequestException.createExpiredPage();
            }
            if (request.retention() == SnapshotRetention.CUT && !hasSnapshot(snapshotIds.getFirst())) {
                throw new RequestException(RequestException.Kind.UNAVAILABLE, "the snapshot has expired");
            }
            StoreReader snapshot = view == null && snapshotIds.isEmpty() ? store : getViewSnapshot(view, snapshotIds);
            ReadResult result = view != null && view.getView().isAggregateView()
                    ? GroupReader.readGroups(snapshot, view.getView(), shortRequest, warnings)
                    : RowReader.readRows(snapshot, shortRequest, warnings);
            if (view != null && result.hasBaseReferences()) {
                result = resolveReferences(view, shortRequest, result);
            }
            if (snapshotIds.isEmpty() && request.requiresRetention(result)) {
                snapshotIds = List.of(new SnapshotId(1, 0, nextSnapshotNumber++, 0, 0));
                snapshotsById.put(snapshotIds.getFirst(), snapshot);
            }
            return result.withSnapshotIds(snapshotIds);
        } catch (OmittedRowException omission) {
            throw omission.createRefusal(state.getSchema().getSchema(), request.tableId());
        }
    }

    SnapshotId retainViewSnapshot(int viewId) {
        SnapshotId id = new SnapshotId(1, 0, nextSnapshotNumber++, nowMicros, nowMicros);
        snapshotsById.put(id, computeView(state.getSchema().findView(viewId)));
        return id;
    }

    boolean hasSnapshot(SnapshotId snapshotId) {
        return snapshotsById.containsKey(snapshotId);
    }

    void releaseAllSnapshots() {
        snapshotsById.clear();
    }

    void releaseSnapshot(SnapshotId snapshotId) {
        snapshotsById.remove(snapshotId);
    }

    int getSnapshotCount() {
        return snapshotsById.size();
    }

    private List<WriteOutcome> applyCommand(byte[] command) {
        Entry entry = new Entry(state.getPosition().index() + 1, 1, EntryType.COMMAND, command);
        WriteSet writes = new WriteSet();
        AppliedBatch batch = new BatchApplier(store, state, new FaultInjector(), new Counters())
                .applyEntries(List.of(entry), writes);
        snapshotsById.replaceAll((_, snapshot) -> snapshot.equals(store) ? store.copyRecords() : snapshot);
        store.write(writes);
        // What a replica sends must decode.
        ChangeLogRecord.decode(batch.record().toBytes());
        batch.deltas()
                .decodeDeltas()
                .forEach(delta ->
                        RowMutation.readFrom(new ByteReader(delta.mutation().toBytes())));
        batch.deltas().decodeDeltas().stream()
                .map(delta -> delta.mutation())
                .filter(row -> row.baseKeyHash() != RowMutation.NO_HASH)
                .forEach(row -> keyChangesByMicros
                        .computeIfAbsent(nowMicros, _ -> new ArrayList<>())
                        .add(new ViewKeyChange(row.key(), row.getRowId(), row.record() == null)));
        viewDeltaCount += batch.deltas().decodeDeltas().size();
        return batch.outcomes();
    }

    private ReadResult resolveReferences(ViewFunction view, ReadRequest request, ReadResult viewResult) {
        Table baseTable = state.getSchema().getSchema().findTable(view.getBaseTableId());
        ReferencingResult result = new ReferencingResult(baseTable, request, viewResult);
        result.getRows().forEach(row -> row.getCells().forEach(cell -> row.setValue(cell, cell.findValue(store))));
        return result.buildResult();
    }

    private StoreReader getViewSnapshot(ViewFunction view, List<SnapshotId> snapshotIds) {
        return snapshotIds.isEmpty()
                ? computeView(view)
                : Objects.requireNonNull(snapshotsById.get(snapshotIds.getFirst()), "the snapshot was released");
    }

    private StoreReader computeView(ViewFunction view) {
        WriteSet writes = new WriteSet();
        try (StoreIterator rows = RowStorage.scanRows(store, KEYSPACE.getRowKeys(RangeSchema.getSourceTableId(view)))) {
            while (rows.next()) {
                ValueLoader loader = ValueLoader.forStoredRow(store, rows.getKey());
                for (ViewRow row : view.deriveRows(rows.getKey(), BaseRow.decodeLiveCells(rows.getValue()), loader)) {
                    RowMutation.createPut(row, List.of(), loader).addTo(writes);
                }
            }
        }
        SortedMapStore viewStore = new SortedMapStore();
        viewStore.write(writes);
        return viewStore;
    }
}
