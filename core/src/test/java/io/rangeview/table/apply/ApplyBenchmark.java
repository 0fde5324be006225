package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.Attempt;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.state.RangeState;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the CPU time and allocation of applying one update of a shipment with two views, on a store without costs. Run
 * it with the test class path.
 */
final class ApplyBenchmark implements StoreReader {
    private static final int RANGE_COUNT = 64;
    private static final int SESSION_COUNT = 6;
    private static final int ROW_COUNT = 50_000;
    private static final int WRITES_PER_ROUND = 200_000;
    private static final int ROUND_COUNT = 10;
    private static final int WRITER_COUNT = 4;

    /** By column id, as in the benchmark's profile {@code projected}. The views omit the last. */
    private static final int[] VALUE_BYTES = {8, 4, 4, 4, 16, 8, 32, 104, 120, 6400};

    private static final int COLUMN_COUNT = VALUE_BYTES.length;
    private static final int DRIVER = 1;
    private static final int DEPOT = 2;
    private static final int STATUS = 4;

    private final RangeLayout layout = new RangeLayout(RANGE_COUNT);
    private final Map<ByteBuffer, byte[]> records = new HashMap<>();
    private final List<RangeState> states = new ArrayList<>();
    private final long[][] sequences = new long[RANGE_COUNT][SESSION_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);
    private final FaultInjector faults = new FaultInjector();
    private final Counters counters = new Counters();
    private final ApplyScratch scratch = ApplyScratch.createReusable();
    private final WriteSet writes = new WriteSet();
    private final ByteSlice slice = new ByteSlice();
    private long nowMicros = TestRange.NOW_MICROS;

    private record Proposal(int range, byte[] command) {}

    public static void main(String[] arguments) {
        new ApplyBenchmark().runRounds();
    }

    @Override
    public byte[] get(Family family, byte[] key) {
        return records.get(ByteBuffer.wrap(key));
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        throw new UnsupportedOperationException("an update opens no iterator");
    }

    private void runRounds() {
        Schema schema =
                new Schema(1, List.of(), List.of(createTable(1, 0), createTable(2, DRIVER), createTable(3, DEPOT)), 4);
        SchemaCache schemaCache = new SchemaCache();
        for (int range = 0; range < RANGE_COUNT; range++) {
            states.add(new RangeState(new RangeKeyspace(layout, range), 0, AppliedPosition.EMPTY));
            states.getLast().useSchemaCache(schemaCache);
            applyProposal(new Proposal(range, Command.encodeSetSchema(nowMicros, new RangeSchema(schema))));
        }
        for (int row = 0; row < ROW_COUNT; row++) {
            applyProposal(createUpdate(row, IntStream.range(1, COLUMN_COUNT).toArray()));
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<Proposal> proposals =
                    Stream.generate(this::drawUpdate).limit(WRITES_PER_ROUND).toList();
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            proposals.forEach(this::applyProposal);
            System.out.printf(
                    "%d ns and %d bytes per write%n",
                    (threads.getCurrentThreadCpuTime() - startNanos) / WRITES_PER_ROUND,
                    (threads.getCurrentThreadAllocatedBytes() - startBytes) / WRITES_PER_ROUND);
        }
    }

    /** A third of the updates change a view key. */
    private Proposal drawUpdate() {
        int choice = random.nextInt(9);
        int[] columnIds = choice < 3 ? new int[] {choice < 2 ? DRIVER : DEPOT} : new int[] {STATUS, STATUS + 1};
        return createUpdate(random.nextInt(ROW_COUNT), columnIds);
    }

    private Proposal createUpdate(long row, int[] columnIds) {
        List<RowOperation.Assignment> assignments = new ArrayList<>();
        for (int columnId : columnIds) {
            byte[] value = new byte[VALUE_BYTES[columnId]];
            random.nextBytes(value);
            assignments.add(new RowOperation.Assignment(columnId, value));
        }
        List<byte[]> key = List.of(Values.encodeBigint(row));
        List<RowOperation> operations = List.of(new RowOperation.Upsert(List.of(), false, assignments));
        long writerId = 1 + row % WRITER_COUNT;
        nowMicros += 20;
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(nowMicros, writerId)
                .withIssueTime(new IssueTime(nowMicros, IssueTime.MIN_UNCERTAINTY_MICROS))
                .withAttempt(
                        new Attempt(writerId, nowMicros, Attempt.Declaration.NONE, false, Attempt.Confirmation.NONE));
        PartitionWrite write = new PartitionWrite(1, 1, key, operations, timestamp, true);
        int range = layout.getRange(write.computeToken());
        int session = random.nextInt(SESSION_COUNT);
        long sequence = sequences[range][session]++;
        WriteId id = new WriteId(1000L + session, sequence, sequence);
        return new Proposal(range, Command.encodeWrite(nowMicros, id, EncodedWrite.create(WriteKind.PLAIN, write)));
    }

    private void applyProposal(Proposal proposal) {
        RangeState state = states.get(proposal.range());
        Entry entry = new Entry(state.getPosition().index() + 1, 1, EntryType.COMMAND, proposal.command());
        writes.clearOperations();
        new BatchApplier(this, state, faults, counters, _ -> {}, scratch).applyEntries(List.of(entry), writes);
        for (int index = 0; index < writes.getOperationCount(); index++) {
            if (writes.getFamily(index) == Family.ROWS) {
                // Replacing the value in place spares the collector's work on this map.
                ByteSlice value = writes.getValue(index, slice);
                byte[] stored = records.get(ByteBuffer.wrap(writes.copyKey(index)));
                if (stored != null && stored.length == value.getLength()) {
                    System.arraycopy(value.getArray(), value.getOffset(), stored, 0, stored.length);
                } else {
                    records.put(ByteBuffer.wrap(writes.copyKey(index)), value.toByteArray());
                }
            }
        }
    }

    /** Returns the base table if {@code keyColumnId} is 0, and otherwise a view by that column. */
    private static Table createTable(int tableId, int keyColumnId) {
        List<Column> columns = new ArrayList<>();
        for (int id = 0; id < (keyColumnId == 0 ? COLUMN_COUNT : COLUMN_COUNT - 1); id++) {
            ColumnKind otherKind = id == 0 ? ColumnKind.CLUSTERING : ColumnKind.REGULAR;
            ColumnKind kind = id == keyColumnId ? ColumnKind.PARTITION_KEY : otherKind;
            columns.add(new Column(id, "column" + id, id == 0 ? ScalarType.BIGINT : ScalarType.BLOB, kind, false));
        }
        List<ColumnFilter> filters = Stream.of(columns.getFirst(), columns.get(keyColumnId))
                .map(column -> new ColumnFilter(column.id(), column.type(), Operator.IS_NOT_NULL, List.of()))
                .toList();
        ViewDefinition view = keyColumnId == 0 ? null : new ViewDefinition(1, filters, "", false, 8000);
        return new Table(tableId, "freight", "table" + tableId, List.of(), List.of(), List.of(), Map.of(), view)
                .withColumns(columns);
    }
}
