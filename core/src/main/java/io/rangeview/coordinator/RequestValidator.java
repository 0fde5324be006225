package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.ReadRequest;
import io.rangeview.table.RowOperation;
import java.util.List;

/**
 * Checks a request from another node against the schema. The query layer checks a client's input, so a failure here means
 * a faulty peer. A write that apply cannot process would stop every replica of its range, and again after each restart.
 */
final class RequestValidator {
    /** Above the limit of the query layer. A read allocates an array of this length at most. */
    private static final int MAX_COLUMN_ID = 65_535;

    private RequestValidator() {}

    /** @throws DecodingException if no correct coordinator can have sent {@code request} */
    static void validateRequest(RangeRequest request, int range, RangeLayout layout, Schema schema) {
        require(range < layout.rangeCount(), "its range does not exist");
        switch (request) {
            case RangeRequest.Write write -> validateWrite(write, range, layout, schema);
            case RangeRequest.BaseRead(ReadRequest read) -> validateRead(read, range, layout);
            case RangeRequest.ViewRead viewRead -> validateRead(viewRead.read(), range, layout);
            case RangeRequest.SchemaBarrier _ -> {}
        }
    }

    private static void validateRead(ReadRequest read, int range, RangeLayout layout) {
        require(
                read.keys()
                        .intersect(RowKeys.getKeyRange(read.tableId(), layout, range))
                        .equals(read.keys()),
                "its keys are outside its table or range");
        require(read.bucketCount() > 0, "its bucket count is 0");
        for (ReadRequest.Selector selector : read.selectors()) {
            require(selector.columnId() <= MAX_COLUMN_ID, "it selects a column that does not exist");
        }
    }

    private static void validateWrite(RangeRequest.Write request, int range, RangeLayout layout, Schema schema) {
        PartitionWrite write = PartitionWrite.readFrom(new ByteReader(request.encodedWrite()));
        require(write.schemaVersion() == request.schemaVersion(), "it states two schema versions");
        Table table = schema.findTable(write.tableId());
        if (table == null) {
            // Either the table was dropped, and apply refuses the write, or the leader refuses the newer version.
            require(
                    write.tableId() < schema.nextTableId() || write.schemaVersion() > schema.version(),
                    "its table does not exist");
            return;
        }
        require(!table.isView(), "it writes to a view");
        validateValues(table.partitionKey(), write.partitionKey());
        long token = Tokens.computeToken(Tokens.serializePartitionKey(write.partitionKey()));
        require(layout.getRange(token) == range, "its partition is in another range");
        for (RowOperation operation : write.operations()) {
            validateOperation(table, operation);
        }
    }

    private static void validateOperation(Table table, RowOperation operation) {
        switch (operation) {
            case RowOperation.Upsert upsert -> {
                validateValues(table.clusteringKey(), upsert.clustering());
                upsert.assignments().forEach(assignment -> validateAssignment(table, assignment));
            }
            case RowOperation.DeleteRow(List<byte[]> clustering) -> validateValues(table.clusteringKey(), clustering);
            case RowOperation.Timestamped timestamped -> validateOperation(table, timestamped.operation());
            case RowOperation.DeleteRange _ ->
                require(!table.clusteringKey().isEmpty(), "it deletes a range of a table without clustering columns");
        }
    }

    private static void validateAssignment(Table table, RowOperation.Assignment assignment) {
        Column column = table.findColumn(assignment.columnId());
        if (column == null || column.kind() != ColumnKind.REGULAR) {
            throw createFailure("column id " + assignment.columnId() + " is not a regular column");
        }
        byte[] value = assignment.value();
        if (value != null) {
            validateValue(column, value);
        }
    }

    private static void validateValues(List<Column> columns, List<byte[]> values) {
        require(values.size() == columns.size(), "a key has the wrong number of values");
        for (int index = 0; index < columns.size(); index++) {
            validateValue(columns.get(index), values.get(index));
        }
    }

    private static void validateValue(Column column, byte[] value) {
        try {
            column.type().validate(value);
        } catch (InvalidValueException exception) {
            throw createFailure("column " + column.name() + ": " + exception.getMessage());
        }
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw createFailure(problem);
        }
    }

    private static DecodingException createFailure(String problem) {
        return new DecodingException("invalid range request: " + problem);
    }
}
