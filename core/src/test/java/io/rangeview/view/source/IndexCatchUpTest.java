package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.stream.FeedPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Catch-ups over an entry that removes many index entries, of which the change log holds only the hashes. */
final class IndexCatchUpTest {
    private static final int ROW_COUNT = 30;
    private static final int ELEMENT_COUNT = 2000;
    private static final Column LABELS =
            new Column(2, "labels", CollectionType.ofSet(ScalarType.INT), ColumnKind.REGULAR, false);
    private static final Table TABLE = new Table(
            3,
            "fleet",
            "labels",
            List.of(new Column(0, "route", ScalarType.BLOB, ColumnKind.PARTITION_KEY, false)),
            List.of(new Column(1, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false)),
            List.of(LABELS),
            Map.of(),
            null);
    private static final Table INDEX = new IndexDefinition(
                    "by_label", LABELS.id(), IndexDefinition.Target.VALUES, null, Map.of())
            .createView(4, TABLE, Schema.DEFAULT_MAX_STALENESS_MILLIS, 1);

    private final TestRange range = new TestRange();

    @Test
    void sendsTheDeletesOfOneEntryInBoundedChunks() {
        range.apply(Command.encodeSetSchema(
                TestRange.NOW_MICROS, new RangeSchema(new Schema(2, List.of(), List.of(TABLE, INDEX), 100))));
        IntStream.range(0, ROW_COUNT).forEach(stop -> applyWrite(List.of(assignLabels(stop, ELEMENT_COUNT))));
        FeedPosition position = FeedPosition.createExact(range.getAppliedIndex(), 0);
        range.viewStore.flush();
        var subscriberStore = range.viewStore.copy();
        applyWrite(IntStream.range(0, ROW_COUNT).mapToObj(TestRange::deleteRow).toList());
        applyWrite(List.of(assignLabels(0, 3)));
        var reader = new CatchUpReader(
                TestRange.KEYSPACE,
                INDEX.id(),
                BitSet.valueOf(new long[] {1}),
                position,
                1024,
                8 << 20,
                new ChangeLogCache());

        do {
            var chunk =
                    (CatchUpReader.Chunk) reader.readChunk(range.baseStore, new ViewFunction(TABLE, INDEX), List.of());
            assertThat(chunk.mutations().stream()
                            .mapToLong(RowMutation::getByteCount)
                            .sum())
                    .isLessThan(6 << 20);
            WriteSet writes = new WriteSet();
            chunk.mutations().forEach(mutation -> mutation.addTo(writes));
            subscriberStore.write(writes);
            position = chunk.position();
        } while (!position.isExact());

        assertThat(position.cursor()).isEqualTo(range.getAppliedIndex());
        assertThat(TestRange.dumpFamily(subscriberStore, Family.ROWS).size()).isEqualTo(3);
    }

    private static RowOperation assignLabels(int stop, int count) {
        byte[] labels = Values.encodeElements(
                IntStream.range(0, count).mapToObj(Values::encodeInt).toList());
        return new RowOperation.Upsert(
                List.of(Values.encodeInt(stop)), false, List.of(new RowOperation.Assignment(LABELS.id(), labels)));
    }

    private void applyWrite(List<RowOperation> operations) {
        long index = range.getAppliedIndex();
        var write = new PartitionWrite(TABLE.id(), 100, List.of(new byte[200]), operations, WriteTimestamp.NONE, true);
        byte[] command = Command.encodeWrite(
                TestRange.NOW_MICROS + 1000 * index,
                new WriteId(3, index, 0),
                EncodedWrite.create(WriteKind.PLAIN, write));
        assertThat(range.apply(command).getFirst().failure()).isNull();
    }
}
