package io.rangeview.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeColumn;
import io.rangeview.client.stream.ChangeLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Writes changes as JSON Lines, with values as in an export. A value that the old and the new row share is formatted once. */
final class ChangeWriter {
    private static final int DRAIN_BYTES = 32 << 10;

    private final OutputStream output;
    private final JsonBuffer buffer = new JsonBuffer();
    private @Nullable ChangeLayout layout;

    /** The quoted name and colon of each column of {@link #layout}, by the index of its old value. */
    private byte[][] fieldPrefixes = {};

    /** The offset in {@link #buffer} of each field of the current change's old row, and of the end of the last. */
    private final IntArrayList oldFieldOffsets = new IntArrayList();

    ChangeWriter(OutputStream output) throws IOException {
        this.output = output;
    }

    /** Returns once the output stream has all of {@code changes}. */
    void writeChanges(List<Change> changes) throws IOException {
        for (Change change : changes) {
            writeChange(change);
            if (buffer.getLength() >= DRAIN_BYTES) {
                buffer.drainTo(output);
            }
        }
        buffer.drainTo(output);
    }

    private void writeChange(Change change) throws IOException {
        if (change.getLayout() != layout) {
            setLayout(change.getLayout(), change.getRow().size());
        }
        Instant time = change.getTime();
        buffer.appendRaw("{\"operation\":\"").appendRaw(change.getOperation().getText());
        buffer.appendRaw("\",\"time\":");
        if (time == null) {
            buffer.appendRaw("null");
        } else {
            buffer.appendTimestamp(time.toEpochMilli());
        }
        if (change.getBatchId() != null) {
            // Many JSON parsers would round a number of 64 bits.
            buffer.appendRaw(",\"batch_id\":\"" + change.getBatchId() + '"');
        }
        boolean hasKey = change.getOperation() != Change.Operation.TRUNCATE;
        writeOldRow(",\"key\":", change.getRow(), hasKey ? change.getLayout().getKeyColumns() : List.of());
        writeOldRow(",\"old\":", change.getRow(), change.hasOldRow() ? change.getRowColumns() : List.of());
        writeNewRow(change.getRow(), change.hasNewRow() ? change.getRowColumns() : List.of());
        if (!change.getOmittedColumnNames().isEmpty()) {
            int index = change.getRow().firstIndexOf("omitted");
            buffer.appendRaw(",\"omitted\":")
                    .appendValue(
                            getValue(change.getRow(), index), change.getRow().getType(index));
        }
        buffer.appendRaw("}\n");
    }

    private void setLayout(ChangeLayout newLayout, int valueCount) {
        layout = newLayout;
        fieldPrefixes = new byte[valueCount][];
        newLayout
                .getAllColumns()
                .forEach(column -> fieldPrefixes[column.getOldIndex()] = encodeFieldPrefix(column.getName()));
    }

    /** Writes null without {@code columns}, as does {@link #writeNewRow}. */
    private void writeOldRow(String prefix, Row row, List<ChangeColumn> columns) throws IOException {
        buffer.appendRaw(prefix);
        oldFieldOffsets.clear();
        oldFieldOffsets.addInt(buffer.getLength());
        for (int index = 0; index < columns.size(); index++) {
            writeField(
                    index == 0,
                    columns.get(index),
                    getValue(row, columns.get(index).getOldIndex()));
            oldFieldOffsets.addInt(buffer.getLength());
        }
        buffer.appendRaw(columns.isEmpty() ? "null" : "}");
    }

    private void writeNewRow(Row row, List<ChangeColumn> columns) throws IOException {
        buffer.appendRaw(",\"new\":");
        boolean hasOldRow = oldFieldOffsets.size() > columns.size();
        for (int index = 0; index < columns.size(); index++) {
            ChangeColumn column = columns.get(index);
            byte[] value = getValue(row, column.getNewIndex());
            if (hasOldRow && Arrays.equals(value, getValue(row, column.getOldIndex()))) {
                buffer.repeatBytes(oldFieldOffsets.getInt(index), oldFieldOffsets.getInt(index + 1));
            } else {
                writeField(index == 0, column, value);
            }
        }
        buffer.appendRaw(columns.isEmpty() ? "null" : "}");
    }

    private void writeField(boolean isFirst, ChangeColumn column, byte @Nullable [] value) throws IOException {
        buffer.write(isFirst ? '{' : ',');
        buffer.write(fieldPrefixes[column.getOldIndex()]);
        buffer.appendValue(value, column.getType());
    }

    static byte[] encodeFieldPrefix(String name) {
        return ('"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + "\":").getBytes(UTF_8);
    }

    static byte @Nullable [] getValue(Row row, int index) {
        ByteBuffer value = row.getBytesUnsafe(index);
        return value == null ? null : ByteUtils.getArray(value);
    }
}
