package io.rangeview.cli.changes;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes the rows of a subscription as JSON Lines, with values as in an export. It omits an {@code end} that follows another. */
final class PartitionWriter {
    private final OutputStream output;
    private final JsonBuffer buffer = new JsonBuffer();
    private boolean isAtEnd;

    PartitionWriter(OutputStream output) throws IOException {
        this.output = output;
    }

    void writeRows(List<Row> rows) throws IOException {
        for (Row row : rows) {
            String operation = requireNonNull(row.getString("operation"));
            if (isAtEnd && operation.equals("end")) {
                continue;
            }
            isAtEnd = operation.equals("end");
            buffer.appendRaw("{\"operation\":\"" + operation + '"');
            if (operation.equals("upsert") || operation.equals("delete")) {
                writeObject("key", row);
            }
            if (operation.equals("upsert")) {
                writeObject("new", row);
            }
            buffer.appendRaw("}\n");
        }
        buffer.drainTo(output);
    }

    /** Writes the columns whose names start with {@code fieldName} and an underscore. */
    private void writeObject(String fieldName, Row row) throws IOException {
        buffer.appendRaw(",\"" + fieldName + "\":{");
        String separator = "";
        for (int index = 0; index < row.size(); index++) {
            String name = row.getColumnDefinitions().get(index).getName().asInternal();
            if (name.startsWith(fieldName + "_")) {
                buffer.appendRaw(separator);
                buffer.write(ChangeWriter.encodeFieldPrefix(name.substring(fieldName.length() + 1)));
                buffer.appendValue(ChangeWriter.getValue(row, index), row.getType(index));
                separator = ",";
            }
        }
        buffer.write('}');
    }
}
