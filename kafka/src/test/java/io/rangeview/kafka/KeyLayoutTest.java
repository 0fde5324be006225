package io.rangeview.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class KeyLayoutTest {
    private Map<String, String> offset = Map.of("position", "");

    @Test
    void keysStayEqualAndDistinctAcrossRenamedAndAddedFields() {
        Struct initialKey = convertAfterRestart("id", List.of("a"), 1);

        assertThat(convertAfterRestart("code", List.of("x", "a"), 1, null)).isEqualTo(initialKey);
        Struct extendedKey = convertAfterRestart("code", List.of("x", "a"), 1, 2);
        assertThat(extendedKey.getStruct("id")).hasToString("Struct{a=1,a_=2}");

        assertThat(convertAfterRestart("number", List.of("x", "y", "z"), 1, null, null))
                .isEqualTo(initialKey);
        assertThat(convertAfterRestart("number", List.of("x", "y", "z"), 1, 2, null))
                .isEqualTo(extendedKey);
        assertThat(convertAfterRestart("number", List.of("x", "y", "z"), 1, null, 2))
                .isNotIn(initialKey, extendedKey);
    }

    @Test
    void keyOfAnUnchangedTableKeepsItsNullFields() {
        Struct expectedKey = createKey("id", List.of("a", "b"), 1, null);

        assertThat(convertAfterRestart("id", List.of("a", "b"), 1, null)).isEqualTo(expectedKey);
        assertThat(convertAfterRestart("id", List.of("a", "b", "c"), 1, null, null))
                .isEqualTo(expectedKey);
    }

    @Test
    @ExpectedFailure(message = "[key after the second upgrade]")
    void renamedKeySurvivesARollbackOfThePlugin() {
        Struct initialKey = convertAfterRestart("id", List.of("a"), 1);
        assertThat(convertAfterRestart("code", List.of("a"), 1)).isEqualTo(initialKey);

        // The plugin of release 0.4.0 commits offsets without the layout's entries.
        offset = Map.of("position", "");

        assertThat(convertAfterRestart("code", List.of("a"), 1))
                .as("key after the second upgrade")
                .isEqualTo(initialKey);
    }

    private Struct convertAfterRestart(String columnName, List<String> fieldNames, @Nullable Integer... values) {
        Struct key = createKey(columnName, fieldNames, values);
        KeyLayout layout = KeyLayout.parseOffset(offset);
        layout.registerSchema(key.schema());
        offset = layout.createOffset(Map.of("position", ""));
        return layout.convertKey(key);
    }

    /** Returns a key that has one user type value directly, in a list, and as the key and value of a map. */
    private static Struct createKey(String columnName, List<String> fieldNames, @Nullable Integer... values) {
        SchemaBuilder builder = SchemaBuilder.struct().name("code").optional();
        fieldNames.forEach(name -> builder.field(name, Schema.OPTIONAL_INT32_SCHEMA));
        Schema type = builder.build();
        var value = new Struct(type);
        type.fields().forEach(field -> value.put(field, values[field.index()]));
        return new Struct(SchemaBuilder.struct()
                        .optional()
                        .field(columnName, type)
                        .field("list", SchemaBuilder.array(type).optional().build())
                        .field("map", SchemaBuilder.map(type, type).optional().build())
                        .build())
                .put(columnName, value)
                .put("list", Arrays.asList(value, null))
                .put("map", Map.of(value, value));
    }
}
