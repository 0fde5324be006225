package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeHeader;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One row of the result of a {@link ChangeRequest}. The maps have the non-null values, key columns included, by column id. */
public record ResultChange(
        ChangeOperation operation,
        ChangeCursor cursor,
        long batchId,
        Map<Integer, byte[]> oldValues,
        Map<Integer, byte[]> newValues,
        boolean hasOmittedValues) {
    public static ChangeCursor createEarliestCursor(Schema schema, Table table, RangeLayout layout, int range) {
        return new ChangeCursor(
                0,
                ChangeStreams.getStreamId(schema, table),
                layout.getFirstToken(range),
                layout.getLastToken(range),
                0,
                ChangeCursor.EARLIEST_INDEX,
                0,
                0);
    }

    /** Returns a request for all columns. */
    public static ChangeRequest createRequest(Schema schema, Table table, ChangeCursor cursor, int rowLimit) {
        return new ChangeRequest(
                table.id(),
                schema.version(),
                cursor,
                table.regularColumns().stream().map(Column::id).toList(),
                rowLimit);
    }

    public static List<ResultChange> decodeRows(Table table, ReadResult result) {
        Iterator<byte[]> values = Values.decodeFields(result.rows()).iterator();
        List<ResultChange> changes = new ArrayList<>();
        while (values.hasNext()) {
            List<byte[]> header =
                    ChangeHeader.COLUMNS.stream().map(_ -> values.next()).toList();
            ChangeOperation operation =
                    ChangeOperation.valueOf(Values.decodeText(header.get(0)).toUpperCase(Locale.ROOT));
            Map<Integer, byte[]> oldValues = new TreeMap<>();
            table.getPrimaryKey().forEach(column -> oldValues.put(column.id(), values.next()));
            Map<Integer, byte[]> newValues = new TreeMap<>(oldValues);
            for (Column column : table.regularColumns()) {
                oldValues.put(column.id(), values.next());
                newValues.put(column.id(), values.next());
            }
            oldValues.values().removeIf(Objects::isNull);
            newValues.values().removeIf(Objects::isNull);
            changes.add(new ResultChange(
                    operation,
                    ChangeCursor.parseText(header.get(1)),
                    header.get(3) == null ? 0 : Values.decodeInteger(header.get(3)),
                    oldValues,
                    newValues,
                    values.next() != null));
        }
        assertThat(changes).hasSize(result.rowCount());
        return changes;
    }
}
