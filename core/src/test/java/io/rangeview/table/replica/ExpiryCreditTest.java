package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiryCreditTest {
    private static final int STEP_COUNT = 4;
    private static final int ROWS_PER_STEP = 512;

    /** Each row is a group, so its expiry also removes two partial rows. */
    @Test
    void writesPayForTheirExpiryBesideAnAggregateView() {
        Table view = new Table(
                3,
                "fleet",
                "stop_totals",
                List.of(new Column(1, "stop", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(),
                List.of(),
                Map.of(),
                new ViewDefinition(TestRange.TABLE_ID, List.of(), "", false, 8000).withAggregates(List.of()));
        TestRange range = new TestRange();
        Schema schema = new Schema(2, List.of(), List.of(TestRange.TABLE, view), 4);
        range.apply(Command.encodeSetSchema(TestRange.NOW_MICROS, new RangeSchema(schema)));
        RowOperation[] inserts = IntStream.range(0, STEP_COUNT * ROWS_PER_STEP)
                .mapToObj(
                        stop -> new RowOperation.Upsert(List.of(Values.encodeInt(stop)), true, List.of(), List.of(), 1))
                .toArray(RowOperation[]::new);
        ExpiryCredit credit = new ExpiryCredit();
        credit.addRecord(
                range.applyBatch(range.encodeWrite(WriteTimestamp.NONE, inserts))
                        .record(),
                1);

        int stepCount = 0;
        for (; stepCount < STEP_COUNT && credit.coversStep(); stepCount++) {
            credit.addStep(range.getAppliedIndex() + 1);
            byte[] step = Command.encodeExpireRows(TestRange.NOW_MICROS + TimeUnit.SECONDS.toMicros(2));
            credit.addRecord(range.applyBatch(step).record(), 1);
        }

        assertThat(stepCount).isEqualTo(STEP_COUNT);
    }
}
