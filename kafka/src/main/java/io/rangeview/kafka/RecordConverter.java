package io.rangeview.kafka;

import static java.util.Objects.requireNonNull;

import io.rangeview.client.stream.Change;
import io.rangeview.client.stream.ChangeColumn;
import io.rangeview.client.stream.ChangeLayout;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.jspecify.annotations.Nullable;

/** Builds the keys and values of the records of one layout. A value has the fields that {@code rangeview changes} prints, and the generation. */
final class RecordConverter {
    /** The name of a field of each value, and of a header, because a tombstone has no value. */
    static final String GENERATION = "generation";

    private static final String ZERO_LENGTH_FIELD = "rangeview_zero_length";

    private final ChangeLayout layout;
    private final Map<String, ValueConverter> convertersByName = new HashMap<>();
    private final Schema keySchema;
    private final Schema rowSchema;
    private final Schema valueSchema;

    RecordConverter(ChangeLayout layout) {
        this.layout = layout;
        layout.getAllColumns()
                .forEach(column ->
                        convertersByName.put(column.getName(), ValueConverter.createConverter(column.getType())));
        keySchema = createRowSchema("io.rangeview.Key", layout.getKeyColumns());
        rowSchema = createRowSchema("io.rangeview.Row", layout.getAllColumns());
        valueSchema = SchemaBuilder.struct()
                .name("io.rangeview.Change")
                .field("operation", Schema.STRING_SCHEMA)
                .field("time", Timestamp.builder().optional().build())
                .field("batch_id", Schema.OPTIONAL_STRING_SCHEMA)
                .field("key", keySchema)
                .field("old", rowSchema)
                .field("new", rowSchema)
                .field(
                        "omitted",
                        SchemaBuilder.array(Schema.STRING_SCHEMA).optional().build())
                .field(GENERATION, Schema.OPTIONAL_INT64_SCHEMA)
                .build();
    }

    ChangeLayout getLayout() {
        return layout;
    }

    Schema getKeySchema() {
        return keySchema;
    }

    Schema getValueSchema() {
        return valueSchema;
    }

    /**
     * Returns the key of the record, with the fields of {@code keyLayout}. If key columns have a zero-length value that becomes null, the key
     * names them in a further field, because null stands for the static row.
     */
    @Nullable
    Struct convertRecordKey(Change change, KeyLayout keyLayout) {
        Struct currentKey = convertKey(change);
        if (currentKey == null) {
            return null;
        }
        Struct key = keyLayout.convertKey(currentKey);
        List<ChangeColumn> columns = layout.getKeyColumns();
        return addZeroLengthColumns(
                key,
                key.schema().fields().stream()
                        .filter(field -> key.get(field) == null
                                && change.getRow()
                                                .getBytesUnsafe(columns.get(field.index())
                                                        .getOldIndex())
                                        != null)
                        .map(Field::name)
                        .toList());
    }

    private static Struct addZeroLengthColumns(Struct key, List<String> columnNames) {
        if (columnNames.isEmpty()) {
            return key;
        }
        SchemaBuilder builder = SchemaBuilder.struct().name(key.schema().name()).optional();
        key.schema().fields().forEach(field -> builder.field(field.name(), field.schema()));
        builder.field(
                ZERO_LENGTH_FIELD,
                SchemaBuilder.array(Schema.STRING_SCHEMA).optional().build());

        var extendedKey = new Struct(builder.build());
        key.schema().fields().forEach(field -> extendedKey.put(field.name(), key.get(field)));
        return extendedKey.put(ZERO_LENGTH_FIELD, columnNames);
    }

    private @Nullable Struct convertKey(Change change) {
        return change.getOperation() == Change.Operation.TRUNCATE
                ? null
                : convertRow(change, keySchema, layout.getKeyColumns(), ChangeColumn::getOldIndex);
    }

    Struct convertValue(Change change) {
        Instant time = change.getTime();
        Set<String> omittedNames = change.getOmittedColumnNames();
        return new Struct(valueSchema)
                .put("operation", change.getOperation().getText())
                .put("time", time == null ? null : Date.from(time))
                .put("batch_id", Objects.toString(change.getBatchId(), null))
                .put("key", convertKey(change))
                .put(
                        "old",
                        change.hasOldRow()
                                ? convertRow(change, rowSchema, change.getRowColumns(), ChangeColumn::getOldIndex)
                                : null)
                .put(
                        "new",
                        change.hasNewRow()
                                ? convertRow(change, rowSchema, change.getRowColumns(), ChangeColumn::getNewIndex)
                                : null)
                .put("omitted", omittedNames.isEmpty() ? null : List.copyOf(omittedNames))
                .put(GENERATION, change.getGeneration());
    }

    /** Returns the value of a {@link StartRecord}. It has a key and both rows, whose columns are null. */
    Struct createStartValue() {
        return new Struct(valueSchema)
                .put("operation", "start")
                .put("time", Date.from(Instant.EPOCH))
                .put("key", new Struct(keySchema))
                .put("old", new Struct(rowSchema))
                .put("new", new Struct(rowSchema))
                .put(GENERATION, 0L);
    }

    private Schema createRowSchema(String name, List<ChangeColumn> columns) {
        SchemaBuilder builder = SchemaBuilder.struct().name(name).optional();
        columns.forEach(
                column -> builder.field(column.getName(), getConverter(column).schema()));
        return builder.build();
    }

    private Struct convertRow(
            Change change, Schema schema, List<ChangeColumn> columns, ToIntFunction<ChangeColumn> indexes) {
        Struct struct = new Struct(schema);
        for (ChangeColumn column : columns) {
            struct.put(
                    column.getName(),
                    getConverter(column).convertValue(change.getRow().getBytesUnsafe(indexes.applyAsInt(column))));
        }
        return struct;
    }

    private ValueConverter getConverter(ChangeColumn column) {
        return requireNonNull(convertersByName.get(column.getName()));
    }
}
