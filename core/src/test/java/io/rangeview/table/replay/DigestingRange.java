package io.rangeview.table.replay;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.ApplyScratch;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.replay.LogDigest.Kind;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.state.RangeState;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Applies a log to an empty range, and computes its {@link LogDigest}. */
final class DigestingRange implements StoreReader {
    private static final int RESTART_INTERVAL_BATCHES = 701;
    private static final byte[] END_KEY = {-1, -1, -1, -1, -1};

    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
    private final ApplyScratch scratch = ApplyScratch.createReusable();
    private final GeneratedLog log;
    private final Map<Kind, Long> digests = new EnumMap<>(Kind.class);
    private RangeState state;
    private @Nullable ApplyBudget observedBudget;
    private long peakChargedBytes;

    /** Gets a null key for an iterator. */
    private BiConsumer<Family, byte @Nullable []> readListener = (_, _) -> {};

    private BatchListener batchListener = (_, _, _) -> {};

    /** Gets each batch before it is applied, and the read set whose decoded entries it will use. */
    interface BatchListener {
        void startBatch(List<Entry> entries, RangeState state, ReadSet reads);
    }

    private DigestingRange(GeneratedLog log) {
        this.log = log;
        this.state = new RangeState(log.keyspace(), 0, AppliedPosition.EMPTY);
        Arrays.stream(Kind.values()).forEach(kind -> digests.put(kind, 0L));
    }

    static LogDigest computeDigest(String name, GeneratedLog log) {
        return new DigestingRange(log).applyLog(name);
    }

    /** Applies {@code log}, and reports each batch before it is applied, and each read of apply. */
    static LogDigest traceReads(
            GeneratedLog log, BatchListener batchListener, BiConsumer<Family, byte @Nullable []> readListener) {
        DigestingRange range = new DigestingRange(log);
        range.batchListener = batchListener;
        range.readListener = readListener;
        return range.applyLog("");
    }

    /** A budget reports each charge only once it exceeds {@link ApplyBudget#LARGE_ENTRY_BYTES}, so a read raises it to that. */
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        if (observedBudget != null && observedBudget.getUsedBytes() < ApplyBudget.LARGE_ENTRY_BYTES) {
            observedBudget.chargeBytes(ApplyBudget.LARGE_ENTRY_BYTES);
        }
        readListener.accept(family, key);
        return store.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        readListener.accept(family, null);
        return store.openIterator(family, start, end, isReversed, isBulkScan);
    }

    private LogDigest applyLog(String name) {
        List<byte[]> payloads = log.payloads();
        byte[] inputBytes = new byte[payloads.size()];
        byte[] outputBytes = new byte[payloads.size()];
        List<Entry> entries = new ArrayList<>();
        for (byte[] payload : payloads) {
            addBytes(Kind.PAYLOADS, payload);
            inputBytes[entries.size()] = digests.get(Kind.PAYLOADS).byteValue();
            entries.add(new Entry(entries.size() + 1, 1, EntryType.COMMAND, payload));
        }
        Random random = new Random(1);
        for (int batchCount = 1; state.getPosition().index() < entries.size(); batchCount++) {
            int startOffset = (int) state.getPosition().index();
            int entryCount = log.mode() == GeneratedLog.Mode.BATCHES ? 1 + random.nextInt(8) : 1;
            applyBatch(entries.subList(startOffset, Math.min(entries.size(), startOffset + entryCount)));
            if (batchCount % RESTART_INTERVAL_BATCHES == 0) {
                restartRange();
            }
            Arrays.fill(outputBytes, startOffset, (int) state.getPosition().index(), (byte) combineOutputDigests());
        }
        restartRange();
        addStoredRecords();
        return new LogDigest(name, inputBytes, outputBytes, List.copyOf(digests.values()));
    }

    private void applyBatch(List<Entry> entries) {
        scratch.getReadSet().clearKeys();
        batchListener.startBatch(entries, state, scratch.getReadSet());
        BatchApplier applier =
                new BatchApplier(this, state, new FaultInjector(), new Counters(), _ -> notePeak(), scratch);
        ApplyBudget budget = getBudget(applier);
        observedBudget = log.mode() == GeneratedLog.Mode.PEAK_CHARGES ? budget : null;
        peakChargedBytes = 0;
        WriteSet writes = new WriteSet();
        AppliedBatch batch = applier.applyEntries(entries, writes);
        store.write(writes);
        addNumber(Kind.MEMORY_CHARGES, budget.getUsedBytes());
        addNumber(Kind.MEMORY_CHARGES, peakChargedBytes);
        addOutcomes(batch);
        addDeltas(batch);
        addChanges(batch);
    }

    private void notePeak() {
        if (observedBudget != null) {
            peakChargedBytes = Math.max(peakChargedBytes, observedBudget.getUsedBytes());
        }
    }

    private static ApplyBudget getBudget(BatchApplier applier) {
        try {
            Field field = BatchApplier.class.getDeclaredField("buffer");
            field.setAccessible(true);
            return ((RowBuffer) field.get(applier)).getBudget();
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("BatchApplier has no RowBuffer named 'buffer'", exception);
        }
    }

    private void addOutcomes(AppliedBatch batch) {
        for (WriteOutcome outcome : batch.outcomes()) {
            addBytes(Kind.OUTCOMES, outcome.toBytes());
            addNumber(Kind.OUTCOMES, outcome.refusedIndex());
        }
        batch.rowDependentIds().forEach(id -> addBytes(Kind.OUTCOMES, id.toBytes()));
        batch.cancellations().forEach(part -> addBytes(Kind.OUTCOMES, part.toBytes()));
        batch.conditionTableIds().stream().sorted().forEach(tableId -> addNumber(Kind.OUTCOMES, tableId));
    }

    /** Beyond {@link AppliedBatch#MAX_DELTA_BYTES} the deltas are discarded, so it does not matter where they end. */
    private void addDeltas(AppliedBatch batch) {
        addNumber(Kind.VIEW_DELTAS, Math.min(batch.deltaBytes(), AppliedBatch.MAX_DELTA_BYTES + 1));
        addNumber(Kind.VIEW_DELTAS, batch.firstDeltaTimeMicros());
        for (ViewDelta delta :
                batch.limitDeltas(AppliedBatch.MAX_DELTA_BYTES).deltas().decodeDeltas()) {
            ByteWriter writer = new ByteWriter().writeLong(delta.index());
            delta.mutation().writeToFeed(writer.writeInt(delta.viewId()).writeInt(delta.viewRange()));
            addBytes(Kind.VIEW_DELTAS, writer.finishArray());
        }
    }

    private void addChanges(AppliedBatch batch) {
        long lastIndex = batch.position().index();
        addBytes(Kind.CHANGE_LOG, store.get(Family.CHANGE_LOG, log.keyspace().getChangeLogKey(lastIndex)));
        addBytes(Kind.CHANGE_LOG, batch.record().toBytes());
        addNumber(Kind.CHANGE_LOG, state.getChain());
        for (EntryChanges changes : batch.record().entries()) {
            changes.rowChanges().forEach(change -> addBytes(Kind.RECORDS, store.get(Family.ROWS, change.rowKey())));
        }
    }

    private void restartRange() {
        state = requireNonNull(RangeState.load(store, log.keyspace()));
        WriteSet writes = new WriteSet();
        state.writeCheckpoint(writes);
        store.write(writes);
    }

    private void addStoredRecords() {
        for (Family family : Family.values()) {
            try (StoreIterator iterator = store.openIterator(family, new byte[0], END_KEY, false, false)) {
                while (iterator.next()) {
                    addBytes(Kind.RECORDS, iterator.getKey());
                    addBytes(Kind.RECORDS, iterator.getValue());
                }
            }
        }
    }

    private long combineOutputDigests() {
        long combined = 0;
        for (Map.Entry<Kind, Long> digest : digests.entrySet()) {
            combined ^= digest.getKey() == Kind.PAYLOADS ? 0 : digest.getValue();
        }
        return combined;
    }

    private void addBytes(Kind kind, byte @Nullable [] bytes) {
        addNumber(kind, bytes == null ? 0 : Hashes.hashBytes(bytes));
    }

    private void addNumber(Kind kind, long number) {
        digests.put(kind, Hashes.combine(digests.get(kind), number));
    }
}
