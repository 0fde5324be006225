package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteKind;
import io.rangeview.schema.Schema;
import io.rangeview.table.entry.RangeSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadSetTest {
    @Test
    void boundsTheKeysOfShortCommandsThatNameManyRowsOfALongPartition() {
        WideRange range = new WideRange(6_000, 0);
        byte[] command = range.encodeWrite(
                WriteKind.PLAIN, range.createWrite(WideRange.listOperations(1_000, TestRange::deleteRow)));
        Schema schema = range.state.getSchema().getSchema();
        RangeSchema plannedSchema = new RangeSchema(
                new Schema(TestRange.PLANNED_VERSION, List.of(), schema.tables(), schema.nextTableId()));
        ReadSet prefetch = new ReadSet();
        for (int count = 0; count < 10; count++) {
            prefetch.addCommand(command, plannedSchema);
        }

        assertThat(prefetch.listRowKeys().stream().mapToInt(key -> key.length).sum())
                .isBetween(1, 2 << 20);
    }
}
