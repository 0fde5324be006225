package io.rangeview.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchemaTest {
    private static final Column ID = new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
    private static final Column TAGS =
            new Column(1, "tags", CollectionType.ofSet(ScalarType.TEXT), ColumnKind.REGULAR, false);
    private static final ColumnFilter FILTER =
            new ColumnFilter(0, ScalarType.INT, Operator.IN, List.of(Values.encodeInt(1), Values.encodeInt(3)));
    private static final Table BASE_TABLE =
            new Table(1, "library", "books", List.of(ID), List.of(), List.of(TAGS), Map.of("comment", "'x'"), null);
    private static final Table VIEW = new Table(
            2,
            "library",
            "some_books",
            List.of(ID),
            List.of(),
            List.of(),
            Map.of(),
            new ViewDefinition(1, List.of(FILTER), "id IN (1, 3)", false, 8000));
    private static final Schema SCHEMA = Schema.EMPTY
            .withKeyspaces(List.of(new Keyspace("library", Map.of("class", "x"), true)))
            .withTables(List.of(BASE_TABLE, VIEW));

    @Test
    void keepsContentAndLookupsThroughJson() {
        Schema decodedSchema = Json.decode(Json.encode(SCHEMA), Schema.class);

        assertThat(decodedSchema).isEqualTo(SCHEMA);
        assertThat(decodedSchema.findTable(2)).isEqualTo(VIEW);
        assertThat(decodedSchema.findTable("library", "books")).isEqualTo(BASE_TABLE);
        assertThat(decodedSchema.findTable("other", "books")).isNull();
        assertThat(decodedSchema.getViewsOf(1)).containsExactly(VIEW);
        assertThat(decodedSchema.getViewsOf(2)).isEmpty();
    }

    @Test
    void keepsTheTypesOfAStagedTableWhenATypeOfTheSameNameIsCreated() {
        UserType restoredType =
                new UserType("library", "point", List.of("x", "y"), List.of(ScalarType.INT, ScalarType.INT), false);
        Table stagedTable = BASE_TABLE
                .withColumns(List.of(ID, new Column(1, "location", restoredType, ColumnKind.REGULAR, false)))
                .withName(StagedTables.getKeyspaceName(7), "1");

        Schema schema = SCHEMA.withTables(List.of(stagedTable))
                .withUserType(new UserType("library", "point", List.of("x"), List.of(ScalarType.INT), false));

        assertThat(schema.tables()).containsExactly(stagedTable);
    }

    @Test
    void replacesUserTypeWhereverItIsNestedAndKeepsItThroughJson() {
        UserType point = new UserType("library", "Point", List.of("x"), List.of(ScalarType.INT), false);
        UserType widerPoint =
                new UserType("library", "Point", List.of("x", "y"), List.of(ScalarType.INT, ScalarType.INT), false);
        Column path =
                new Column(1, "path", CollectionType.ofList(new TupleType(List.of(point))), ColumnKind.STATIC, false);
        Schema schema = SCHEMA.withUserType(point)
                .withTables(List.of(BASE_TABLE.withColumns(List.of(path, ID))))
                .withUserType(widerPoint);

        assertThat(schema.keyspaces().getFirst().userTypes()).containsExactly(widerPoint);
        assertThat(schema.tables().getFirst().staticColumns())
                .containsExactly(path.withType(CollectionType.ofList(new TupleType(List.of(widerPoint)))));
        assertThat(path.type().getCqlName()).isEqualTo("list<frozen<tuple<frozen<\"Point\">>>>");
        assertThat(Json.decode(Json.encode(schema), Schema.class)).isEqualTo(schema);
    }

    @Test
    void neverReusesIdOfDroppedColumn() {
        assertThat(BASE_TABLE.withColumns(List.of(ID)).nextColumnId()).isEqualTo(2);
    }

    @Test
    void neverReusesIdOfDroppedTable() {
        assertThat(SCHEMA.withTables(List.of()).nextTableId()).isEqualTo(3);
    }

    @Test
    void matchesNullOnlyWithIsNull() {
        for (Operator operator : Operator.values()) {
            assertThat(new ColumnFilter(0, ScalarType.INT, operator, FILTER.operands()).matches(null))
                    .isEqualTo(operator == Operator.IS_NULL);
        }
        assertThat(FILTER.matches(Values.encodeInt(3))).isTrue();
        assertThat(FILTER.matches(Values.encodeInt(2))).isFalse();
    }

    @Test
    void readsDroppedColumnsOfReleasedAndCurrentFormat() {
        Table table = SCHEMA.tables().getFirst();
        String releasedJson = Values.decodeText(Json.encode(table))
                .replace("\"dropped_columns\":{}", "\"dropped_column_types\":{\"fax\":\"text\"}");
        Table newTable = table.withDroppedColumn(new Column(9, "fax", ScalarType.TEXT, ColumnKind.STATIC, false), 5);

        assertThat(Json.decode(Values.encodeText(releasedJson), Table.class).droppedColumns())
                .isEqualTo(Map.of("fax", new DroppedColumn("text", null, 0)));
        assertThat(Json.decode(Json.encode(newTable), Table.class)).isEqualTo(newTable);
    }
}
