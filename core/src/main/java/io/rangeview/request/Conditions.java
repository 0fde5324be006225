package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code IF} clauses of a write. It is applied only if every condition holds.
 *
 * @param resultColumnIds the columns of each row of the {@link ConditionResult}, of any kind
 */
public record Conditions(List<Condition> conditions, List<Integer> resultColumnIds) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(conditions, Condition::writeTo);
        writer.writeList(resultColumnIds, (columnId, output) -> output.writeVarLong(columnId));
    }

    static Conditions readFrom(ByteReader reader) {
        List<Condition> conditions = new ArrayList<>(1);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            conditions.add(Condition.readFrom(reader));
        }
        int columnCount = reader.readCount();
        List<Integer> columnIds = new ArrayList<>(columnCount);
        for (int index = 0; index < columnCount; index++) {
            columnIds.add(reader.readVarInt());
        }
        return new Conditions(conditions, columnIds);
    }
}
