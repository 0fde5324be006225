package io.rangeview.table.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.schema.RowKeys;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.ReadPartitions;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Models the invariant of {@link io.rangeview.table.slice} on generated logs. Before an entry, one record is deleted or set to an earlier
 * version. If the entry's result then differs from the intact one, its {@link ReadPartitions} must name that record. Otherwise the replicas
 * stay equal but for the record, so by induction an audit of those partitions covers any sequence of entries.
 */
final class DriftedReadModelTest {
    private static final int LOG_COUNT = 4;
    private static final int ENTRY_COUNT = 1500;
    private static final int RECENT_VERSION_COUNT = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private int differenceCount;

    /** The differences of entries that changed no row of a schema's table on the drifted replica. */
    private int unchangedRowCount;

    private record RowVersion(byte[] key, byte @Nullable [] record) {}

    @Test
    void conflictingWritesAndBatchesNameEachRecordThatChangesTheirResult() {
        for (int seed = 0; seed < LOG_COUNT; seed++) {
            checkLog(ReplayedRange.KEYSPACE, LogGenerator.generateFormat7Payloads(seed));
        }

        assertThat(differenceCount).isGreaterThan(100);
        assertThat(unchangedRowCount).isPositive();
    }

    @Test
    void writesToRandomTablesNameEachRecordThatChangesTheirResult() {
        for (int seed = 0; seed < LOG_COUNT; seed++) {
            checkLog(TableLogGenerator.KEYSPACE, TableLogGenerator.generatePayloads(seed, ENTRY_COUNT));
        }

        assertThat(differenceCount).isGreaterThan(100);
        assertThat(unchangedRowCount).isPositive();
    }

    private void checkLog(RangeKeyspace keyspace, List<byte[]> payloads) {
        SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
        RangeState state = new RangeState(keyspace, 0, AppliedPosition.EMPTY);
        List<RowVersion> oldVersions = new ArrayList<>();
        for (byte[] payload : payloads.subList(0, Math.min(payloads.size(), ENTRY_COUNT))) {
            Entry entry = new Entry(state.getPosition().index() + 1, 1, EntryType.COMMAND, payload);
            boolean maySweep = state.getPendingWork().findSweep() != null;
            WriteSet writes = new WriteSet();
            AppliedBatch intactBatch = applyEntry(store, state, entry, writes);
            if (!oldVersions.isEmpty() && !isSweep(payload, maySweep)) {
                int age = random.nextInt(Math.min(oldVersions.size(), RECENT_VERSION_COUNT));
                RowVersion old = oldVersions.get(oldVersions.size() - 1 - age);
                checkDrift(
                        store,
                        keyspace,
                        entry,
                        intactBatch,
                        random.nextBoolean() ? old : new RowVersion(old.key(), null));
            }
            for (RowChange change : intactBatch.record().getEntry(entry.index()).rowChanges()) {
                if (!InternalTables.isExpiryIndex(RowKeys.getTableId(change.rowKey()))) {
                    oldVersions.add(new RowVersion(change.rowKey(), store.get(Family.ROWS, change.rowKey())));
                }
            }
            state.writeCheckpoint(writes);
            store.write(writes);
        }
    }

    /** A sweep passes over a missing row. That only leaves cells in the views which no read returns. */
    private static boolean isSweep(byte[] payload, boolean hasPendingSweep) {
        Command command = Command.decode(payload, new SchemaCache());
        return command instanceof Command.SetSchema || (hasPendingSweep && command instanceof Command.ContinueSweep);
    }

    private void checkDrift(
            SimulatedStore store, RangeKeyspace keyspace, Entry entry, AppliedBatch intactBatch, RowVersion drift) {
        RowVersion intact = new RowVersion(drift.key(), store.get(Family.ROWS, drift.key()));
        storeVersion(store, drift);
        AppliedBatch batch;
        try {
            batch = applyEntry(store, requireNonNull(RangeState.load(store, keyspace)), entry, new WriteSet());
        } catch (DriftException | DecodingException _) {
            // That closes the replica.
            return;
        } finally {
            storeVersion(store, intact);
        }
        if (!describeResult(batch).equals(describeResult(intactBatch))) {
            differenceCount++;
            boolean changesRow = batch.record().getEntry(entry.index()).rowChanges().stream()
                    .anyMatch(change -> !InternalTables.isInternal(RowKeys.getTableId(change.rowKey())));
            unchangedRowCount += changesRow ? 0 : 1;
            ReadPartitions expected = new ReadPartitions();
            expected.addKey(drift.key());
            ReadPartitions actual = batch.readPartitions();
            assertThat(IntStream.range(0, actual.getCount()).mapToLong(actual::getPartition))
                    .as("partitions that entry %d has read", entry.index())
                    .contains(expected.getPartition(0));
        }
    }

    private static AppliedBatch applyEntry(SimulatedStore store, RangeState state, Entry entry, WriteSet writes) {
        return new BatchApplier(store, state, new FaultInjector(), new Counters()).applyEntries(List.of(entry), writes);
    }

    private static String describeResult(AppliedBatch batch) {
        HexFormat format = HexFormat.of();
        return format.formatHex(batch.record().entries().getFirst().toBytes())
                + batch.outcomes().stream()
                        .map(outcome -> format.formatHex(outcome.toBytes()))
                        .toList();
    }

    private static void storeVersion(SimulatedStore store, RowVersion version) {
        WriteSet writes = new WriteSet();
        if (version.record() == null) {
            writes.delete(Family.ROWS, version.key());
        } else {
            writes.put(Family.ROWS, version.key(), version.record());
        }
        store.write(writes);
    }
}
