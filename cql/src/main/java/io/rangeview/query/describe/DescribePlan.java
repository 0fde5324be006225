package io.rangeview.query.describe;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.schema.Names.formatName;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.describe.SchemaObject.Kind;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.Statement.Describe.Target;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.read.RowCodec;
import io.rangeview.query.system.MetadataRefresh;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code DESCRIBE}, with the result columns of Cassandra 4 that cqlsh reads. The schema's size limit bounds the result,
 * so it is one page, and one version of the schema.
 */
public final class DescribePlan implements Plan {
    private static final List<ColumnSpecification> CLUSTER_COLUMNS = createColumns("cluster", "partitioner", "snitch");
    private static final List<ColumnSpecification> NAME_COLUMNS = createColumns("keyspace_name", "type", "name");
    private static final List<ColumnSpecification> STATEMENT_COLUMNS =
            createColumns("keyspace_name", "type", "name", "create_statement");

    private final Statement.Describe statement;
    private final List<Table> systemTables;

    public DescribePlan(Statement.Describe statement, List<Table> systemTables) {
        this.statement = statement;
        this.systemTables = systemTables;
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return switch (statement.target()) {
            case CLUSTER -> CLUSTER_COLUMNS;
            case KEYSPACES, TABLES, TYPES, FUNCTIONS, AGGREGATES -> NAME_COLUMNS;
            default -> STATEMENT_COLUMNS;
        };
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        Database database = execution.database();
        return MetadataRefresh.tryRefresh(database)
                .thenApply(_ ->
                        buildResult(database.getMetadata(), execution.client().keyspace()));
    }

    private QueryResult buildResult(ClusterMetadata metadata, @Nullable String clientKeyspace) {
        if (statement.target() == Target.CLUSTER) {
            return encodeRows(
                    List.of(List.of(metadata.identity().clusterName(), "Murmur3Partitioner", "SimpleSnitch")));
        }
        String keyspace = statement.keyspace() != null ? statement.keyspace() : clientKeyspace;
        List<List<String>> rows = new ArrayList<>();
        for (SchemaObject object : selectObjects(metadata, keyspace)) {
            String kind = object.kind().name().toLowerCase(Locale.ROOT);
            List<String> row = new ArrayList<>(List.of(formatName(object.keyspace()), kind, formatName(object.name())));
            if (getResultColumns().size() > row.size()) {
                row.add(object.createStatement().get());
            }
            rows.add(row);
        }
        return encodeRows(rows);
    }

    private List<SchemaObject> selectObjects(ClusterMetadata metadata, @Nullable String keyspace) {
        Schema schema = metadata.schema();
        List<SchemaObject> objects = SchemaObject.listObjects(metadata);
        if (statement.target() != Target.SCHEMA) {
            objects.addAll(SchemaObject.listSystemObjects(systemTables));
        }
        return switch (statement.target()) {
            case SCHEMA, FULL_SCHEMA -> objects;
            case KEYSPACES -> selectKind(objects, Kind.KEYSPACE);
            case TABLES -> selectKind(keyspace == null ? objects : selectKeyspace(objects, keyspace), Kind.TABLE);
            case TYPES -> selectKind(keyspace == null ? objects : selectKeyspace(objects, keyspace), Kind.TYPE);
            case CLUSTER, FUNCTIONS, AGGREGATES -> List.of();
            case KEYSPACE -> selectKeyspace(objects, keyspace);
            case ONLY_KEYSPACE -> selectKind(selectKeyspace(objects, keyspace), Kind.KEYSPACE);
            case TABLE -> selectByName(selectKind(selectKeyspace(objects, keyspace), Kind.TABLE), schema, "table");
            case VIEW ->
                selectByName(
                        selectKind(selectKeyspace(objects, keyspace), Kind.MATERIALIZED_VIEW),
                        schema,
                        "materialized view");
            case TYPE -> selectByName(selectKind(selectKeyspace(objects, keyspace), Kind.TYPE), schema, "type");
            case INDEX -> selectByName(selectKind(selectKeyspace(objects, keyspace), Kind.INDEX), schema, "index");
            case FUNCTION, AGGREGATE ->
                throw createMissingError(statement.target().name().toLowerCase(Locale.ROOT));
            case ANY -> selectAnyObject(objects, schema, keyspace);
        };
    }

    /** As in Cassandra, an unqualified name is a keyspace if there is one, and otherwise a table, view or index. */
    private List<SchemaObject> selectAnyObject(List<SchemaObject> objects, Schema schema, @Nullable String keyspace) {
        boolean isKeyspace =
                objects.stream().anyMatch(object -> object.keyspace().equals(statement.name()));
        if (statement.keyspace() == null && (isKeyspace || keyspace == null)) {
            return selectKeyspace(objects, statement.name());
        }
        List<SchemaObject> tablesAndViews = selectKeyspace(objects, keyspace).stream()
                .filter(object -> object.kind() != Kind.KEYSPACE && object.kind() != Kind.TYPE)
                .toList();
        return selectByName(tablesAndViews, schema, "table or view");
    }

    /** Returns the object that the statement names, followed by its indexes and views. A table or view hides an index of its name. */
    private List<SchemaObject> selectByName(List<SchemaObject> objects, Schema schema, String description) {
        SchemaObject object = objects.stream()
                .filter(candidate -> candidate.name().equals(statement.name()))
                .min(Comparator.comparing(candidate -> candidate.kind() == Kind.INDEX))
                .orElseThrow(() -> createMissingError(description));
        Table table = object.kind() == Kind.TABLE ? schema.findTable(object.keyspace(), object.name()) : null;
        return table == null ? List.of(object) : SchemaObject.listTableAndViews(table, schema);
    }

    private static List<SchemaObject> selectKeyspace(List<SchemaObject> objects, @Nullable String keyspace) {
        if (keyspace == null) {
            throw createInvalid("no keyspace is given; name one, or USE it first");
        }
        List<SchemaObject> selectedObjects = objects.stream()
                .filter(object -> object.keyspace().equals(keyspace))
                .toList();
        if (selectedObjects.isEmpty()) {
            throw createInvalid("keyspace " + keyspace + " does not exist");
        }
        return selectedObjects;
    }

    private static List<SchemaObject> selectKind(List<SchemaObject> objects, Kind kind) {
        return objects.stream().filter(object -> object.kind() == kind).toList();
    }

    private QueryException createMissingError(String description) {
        String prefix = statement.keyspace() == null ? "" : statement.keyspace() + ".";
        return createInvalid(description + " " + prefix + statement.name() + " does not exist");
    }

    private QueryResult encodeRows(List<List<String>> rows) {
        ByteWriter writer = new ByteWriter();
        rows.forEach(row -> row.forEach(text -> RowCodec.writeValue(Values.encodeText(text), writer)));
        return new QueryResult.Rows(getResultColumns(), rows.size(), List.of(writer.toByteArray()), null, List.of());
    }

    private static List<ColumnSpecification> createColumns(String... names) {
        return Stream.of(names)
                .map(name -> new ColumnSpecification("system", "describe", name, ScalarType.TEXT))
                .toList();
    }
}
