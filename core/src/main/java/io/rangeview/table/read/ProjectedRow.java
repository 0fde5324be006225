package io.rangeview.table.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Values;
import io.rangeview.table.row.VisibleRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The selected values of one view row, with its stored key. */
record ProjectedRow(byte[] key, List<byte @Nullable []> values) {
    static ProjectedRow projectRow(byte[] key, VisibleRow row, ReadRequest request) {
        List<byte @Nullable []> values = new ArrayList<>(request.selectors().size());
        for (ReadRequest.Selector selector : request.selectors()) {
            values.add(RowProjector.evaluateSelector(selector, row));
        }
        return new ProjectedRow(key, values);
    }

    /** Returns the rows of a {@link ReadResult}. With {@code includesKeys}, each row ends with its key, as one more value. */
    static byte[] encodeRows(List<ProjectedRow> rows, boolean includesKeys) {
        List<byte @Nullable []> values = new ArrayList<>();
        for (ProjectedRow row : rows) {
            values.addAll(row.values);
            if (includesKeys) {
                values.add(row.key);
            }
        }
        return Values.encodeFields(values);
    }

    /** Decodes one row that includes its key. */
    static ProjectedRow decodeRow(byte[] row) {
        List<byte @Nullable []> values = Values.decodeFields(row);
        return new ProjectedRow(requireNonNull(values.getLast()), values.subList(0, values.size() - 1));
    }
}
