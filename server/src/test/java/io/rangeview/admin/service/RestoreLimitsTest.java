package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RestoreLimitsTest {
    @Test
    void limitsKeyspaceCount() {
        assertLimit(QueryLimits.MAX_KEYSPACE_COUNT, "the number of keyspaces", RestoreLimitsTest::createKeyspaces);
    }

    @Test
    void limitsUserTypeCount() {
        assertLimit(QueryLimits.MAX_USER_TYPE_COUNT, "the number of types in keyspace k0", typeCount -> {
            Schema schema = createKeyspaces(1);
            for (int index = 0; index < typeCount; index++) {
                schema = schema.withUserType(
                        new UserType("k0", "t" + index, List.of("a"), List.of(ScalarType.INT), true));
            }
            return schema;
        });
    }

    @Test
    void limitsViewNameLength() {
        List<Column> key = List.of(new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false));
        Table table = new Table(1, "k0", "base", key, List.of(), List.of(), Map.of(), null);
        Table view = table.withId(2).withView(new ViewDefinition(1, List.of(), "id IS NOT NULL", true, 1000));
        assertLimit(
                QueryLimits.MAX_TABLE_NAME_LENGTH,
                "the length of the view name",
                length -> Schema.EMPTY.withTables(List.of(table, view.withName(view.keyspace(), "v".repeat(length)))));
    }

    private static Schema createKeyspaces(int keyspaceCount) {
        return Schema.EMPTY.withKeyspaces(IntStream.range(0, keyspaceCount)
                .mapToObj(index -> new Keyspace("k" + index, Map.of(), true))
                .toList());
    }

    private static void assertLimit(int limit, String expectedMessage, IntFunction<Schema> schemaFactory) {
        RestoreLimits.checkLimits(Schema.EMPTY, schemaFactory.apply(limit));

        Schema oversizedSchema = schemaFactory.apply(limit + 1);
        assertThatThrownBy(() -> RestoreLimits.checkLimits(Schema.EMPTY, oversizedSchema))
                .hasMessageContaining(expectedMessage);
    }
}
