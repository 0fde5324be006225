package io.rangeview.table.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.row.ElementLayout;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.ListHistory;
import io.rangeview.table.row.Stamp;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ElementEditorTest {
    private static final int TOMBSTONE_COUNT = 60_000;

    @Test
    void editOfASetComparesFewOfItsTombstonesAndKeepsTheOthersInOrder() {
        AtomicInteger comparisonCount = new AtomicInteger();
        Column column = new Column(1, "parcels", CollectionType.ofSet(ScalarType.INT), ColumnKind.REGULAR, false);
        var editor = new ElementEditor(column, (left, right) -> {
            comparisonCount.incrementAndGet();
            return ScalarType.INT.compare(left, right);
        });
        List<ElementStamps.Tombstone> tombstones = IntStream.range(0, TOMBSTONE_COUNT)
                .mapToObj(index -> new ElementStamps.Tombstone(
                        Values.encodeInt(2 * index), new Stamp(index == 3 ? 30 : 10, 0, index == 4 ? 1 : 100, false)))
                .toList();
        editor.loadElements(
                null,
                new ElementStamps(ElementLayout.VALUES, null, List.of(), tombstones, ListHistory.NONE),
                2_000_000);
        WriteOrder order =
                new WriteOrder(WriteTimestamp.NONE, 2_000_000, WriteOrder.Refusals.NONE, null, 0, null).toExplicit(20);

        editor.putElement(Values.encodeInt(2), ElementEditor.SET_MEMBER_VALUE, order, order.createValueStamp(0));
        editor.putElement(Values.encodeInt(6), ElementEditor.SET_MEMBER_VALUE, order, order.createValueStamp(0));
        editor.putElement(Values.encodeInt(5), null, order, order.createValueStamp(0));
        ElementEditor.Result result = editor.buildResult();

        assertThat(result.value()).isEqualTo(Values.encodeElements(List.of(Values.encodeInt(2))));
        assertThat(result.stamps().tombstones())
                .map(tombstone -> Values.decodeInteger(tombstone.key()))
                .hasSize(TOMBSTONE_COUNT - 1)
                .isSorted()
                .startsWith(0L, 4L, 5L, 6L, 10L);
        assertThat(comparisonCount).hasValueLessThan(200);
    }
}
