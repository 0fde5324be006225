package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a conditional write.
 *
 * @param rows empty if the write was applied. Otherwise, as in Cassandra, the live rows that the conditions name, in key
 *     order, or the partition's first row if they name only static cells. Without such a row, the static cells form one.
 *     Each row has a value for each of {@link Conditions#resultColumnIds}.
 * @param mayHaveUnreadRow whether the search for the first row ended among deleted rows. It is encoded after the rows, and only if true
 */
public record ConditionResult(boolean isApplied, List<List<byte @Nullable []>> rows, boolean mayHaveUnreadRow) {
    public static final ConditionResult APPLIED = new ConditionResult(true, List.of(), false);

    /** Decodes a replica's answer: null if the write was applied, otherwise the rows that failed the conditions. */
    public static ConditionResult decode(@Nullable ReadResult currentRows, Conditions conditions) {
        if (currentRows == null) {
            return APPLIED;
        }
        ByteReader reader = new ByteReader(currentRows.rows());
        List<List<byte @Nullable []>> rows = new ArrayList<>();
        while (rows.size() < currentRows.rowCount()) {
            List<byte @Nullable []> row = new ArrayList<>();
            while (row.size() < conditions.resultColumnIds().size()) {
                int length = reader.readInt();
                row.add(length < 0 ? null : reader.readRaw(length));
            }
            rows.add(row);
        }
        return new ConditionResult(
                false, rows, reader.getPosition() < currentRows.rows().length && reader.readBoolean());
    }
}
