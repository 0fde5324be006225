package io.rangeview.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a table's record keys. Kafka partitions and compacts by a key's bytes, so no schema change may alter them: a field keeps its first
 * name, and a field that is added to a user type is only in the keys that have a value for it.
 *
 * <p>A field is identified by its path, which has one index for each enclosing struct, array or map. The layout is stored in each offset.
 */
final class KeyLayout {
    private static final String INITIAL_FIELD_PREFIX = "key_field";
    private static final String ADDED_FIELD_PREFIX = "added_key_field";

    private final Map<String, String> namesByPath = new HashMap<>();
    private final Set<String> addedPaths = new HashSet<>();

    /** True if the last registered schema has exactly the initial fields, so that its keys need no conversion. */
    private boolean hasInitialSchema;

    /** Returns an empty layout for an offset of release 0.4.0. */
    static KeyLayout parseOffset(Map<String, ?> offset) {
        var layout = new KeyLayout();
        offset.forEach((entryName, fieldName) -> {
            boolean isAdded = entryName.startsWith(ADDED_FIELD_PREFIX);
            if (isAdded || entryName.startsWith(INITIAL_FIELD_PREFIX)) {
                layout.addField(entryName.substring(entryName.indexOf('.')), String.valueOf(fieldName), isAdded);
            }
        });
        return layout;
    }

    boolean isEmpty() {
        return namesByPath.isEmpty();
    }

    /** Returns an offset with {@code positionEntries} and this layout. */
    Map<String, String> createOffset(Map<String, String> positionEntries) {
        Map<String, String> offset = new HashMap<>(positionEntries);
        namesByPath.forEach((path, name) ->
                offset.put((addedPaths.contains(path) ? ADDED_FIELD_PREFIX : INITIAL_FIELD_PREFIX) + path, name));
        return offset;
    }

    /** Records the unknown fields of {@code keySchema}. Those of the first schema are the initial ones. */
    void registerSchema(Schema keySchema) {
        registerFields(keySchema, "", !isEmpty());
        hasInitialSchema = convertSchema(keySchema, "", Set.of()).equals(keySchema);
    }

    /** The schema of {@code key} must be the last registered one. */
    Struct convertKey(Struct key) {
        if (hasInitialSchema) {
            return key;
        }
        Set<String> valuePaths = new HashSet<>();
        collectValuePaths(key, "", valuePaths);
        return convertStruct(key, convertSchema(key.schema(), "", valuePaths), "");
    }

    private void addField(String path, String name, boolean isAdded) {
        namesByPath.put(path, name);
        if (isAdded) {
            addedPaths.add(path);
        }
    }

    private void registerFields(Schema schema, String path, boolean isAdded) {
        if (schema.type() == Schema.Type.STRUCT) {
            Set<String> usedNames = new HashSet<>();
            for (Field field : schema.fields()) {
                String fieldPath = appendIndex(path, field.index());
                if (!namesByPath.containsKey(fieldPath)) {
                    String name = field.name();
                    // A new field can have the first name of a renamed one.
                    while (usedNames.contains(name)) {
                        name += "_";
                    }
                    addField(fieldPath, name, isAdded);
                }
                usedNames.add(namesByPath.get(fieldPath));
                registerFields(field.schema(), fieldPath, isAdded);
            }
        } else if (schema.type() == Schema.Type.ARRAY || schema.type() == Schema.Type.MAP) {
            registerFields(schema.valueSchema(), appendIndex(path, 0), isAdded);
            if (schema.type() == Schema.Type.MAP) {
                registerFields(schema.keySchema(), appendIndex(path, 1), isAdded);
            }
        }
    }

    private static void collectValuePaths(@Nullable Object value, String path, Set<String> valuePaths) {
        if (value != null) {
            valuePaths.add(path);
        }
        if (value instanceof Struct struct) {
            struct.schema()
                    .fields()
                    .forEach(field ->
                            collectValuePaths(struct.get(field), appendIndex(path, field.index()), valuePaths));
        } else if (value instanceof List<?> elements) {
            elements.forEach(element -> collectValuePaths(element, appendIndex(path, 0), valuePaths));
        } else if (value instanceof Map<?, ?> entries) {
            entries.forEach((entryKey, entryValue) -> {
                collectValuePaths(entryValue, appendIndex(path, 0), valuePaths);
                collectValuePaths(entryKey, appendIndex(path, 1), valuePaths);
            });
        }
    }

    private Schema convertSchema(Schema schema, String path, Set<String> valuePaths) {
        return switch (schema.type()) {
            case STRUCT -> {
                SchemaBuilder builder = SchemaBuilder.struct().name(schema.name());
                for (Field field : schema.fields()) {
                    String fieldPath = appendIndex(path, field.index());
                    if (!addedPaths.contains(fieldPath) || valuePaths.contains(fieldPath)) {
                        builder.field(namesByPath.get(fieldPath), convertSchema(field.schema(), fieldPath, valuePaths));
                    }
                }
                yield builder.optional().build();
            }
            case ARRAY ->
                SchemaBuilder.array(convertSchema(schema.valueSchema(), appendIndex(path, 0), valuePaths))
                        .optional()
                        .build();
            case MAP ->
                SchemaBuilder.map(
                                convertSchema(schema.keySchema(), appendIndex(path, 1), valuePaths),
                                convertSchema(schema.valueSchema(), appendIndex(path, 0), valuePaths))
                        .optional()
                        .build();
            default -> schema;
        };
    }

    private Struct convertStruct(Struct struct, Schema targetSchema, String path) {
        var result = new Struct(targetSchema);
        for (Field field : struct.schema().fields()) {
            String fieldPath = appendIndex(path, field.index());
            Field targetField = targetSchema.field(namesByPath.get(fieldPath));
            if (targetField != null) {
                result.put(targetField, convertValue(struct.get(field), targetField.schema(), fieldPath));
            }
        }
        return result;
    }

    private @Nullable Object convertValue(@Nullable Object value, Schema targetSchema, String path) {
        if (value instanceof Struct struct) {
            return convertStruct(struct, targetSchema, path);
        }
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> convertValue(element, targetSchema.valueSchema(), appendIndex(path, 0)))
                    .collect(Collectors.toList());
        }
        if (value instanceof Map<?, ?> entries) {
            Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
            entries.forEach((entryKey, entryValue) -> result.put(
                    convertValue(entryKey, targetSchema.keySchema(), appendIndex(path, 1)),
                    convertValue(entryValue, targetSchema.valueSchema(), appendIndex(path, 0))));
            return result;
        }
        return value;
    }

    private static String appendIndex(String path, int index) {
        return path + "." + index;
    }
}
