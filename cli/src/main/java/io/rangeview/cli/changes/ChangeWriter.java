package io.rangeview.cli.changes;

import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Writes changes as JSON Lines, with values as in an export. */
final class ChangeWriter {
    private final ValueFormatter formatter = new ValueFormatter();
    private final JsonGenerator generator;

    ChangeWriter(OutputStream output) throws IOException {
        generator = new JsonFactory().createGenerator(output).setRootValueSeparator(null);
    }

    /** Returns once the output stream has all of {@code changes}. */
    void writeChanges(List<Change> changes) throws IOException {
        for (Change change : changes) {
            writeChange(change);
        }
        generator.flush();
    }

    private void writeChange(Change change) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("operation", change.getOperation().getText());
        generator.writeStringField("time", Objects.toString(change.getTime(), null));
        Long batchId = change.getBatchId();
        if (batchId != null) {
            // Many JSON parsers would round a number of 64 bits.
            generator.writeStringField("batch_id", batchId.toString());
        }
        boolean hasKey = change.getOperation() != Change.Operation.TRUNCATE;
        writeRow("key", change, hasKey ? change.getLayout().getKeyColumns() : null, ChangeColumn::getOldIndex);
        writeRow("old", change, change.hasOldRow() ? change.getRowColumns() : null, ChangeColumn::getOldIndex);
        writeRow("new", change, change.hasNewRow() ? change.getRowColumns() : null, ChangeColumn::getNewIndex);
        Set<String> omittedNames = change.getOmittedColumnNames();
        if (!omittedNames.isEmpty()) {
            generator.writeFieldName("omitted");
            generator.writeArray(omittedNames.toArray(String[]::new), 0, omittedNames.size());
        }
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    private void writeRow(
            String fieldName, Change change, @Nullable List<ChangeColumn> columns, ToIntFunction<ChangeColumn> indexes)
            throws IOException {
        if (columns == null) {
            generator.writeNullField(fieldName);
            return;
        }
        generator.writeObjectFieldStart(fieldName);
        for (ChangeColumn column : columns) {
            ByteBuffer value = change.getRow().getBytesUnsafe(indexes.applyAsInt(column));
            generator.writeFieldName(column.getName());
            formatter.writeJson(value == null ? null : ByteUtils.getArray(value), column.getType(), generator);
        }
        generator.writeEndObject();
    }
}
