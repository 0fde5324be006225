package io.rangeview.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.simulation.model.Shipments;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RestorePlanTest {
    private static final UserType TYPE =
            new UserType(Shipments.KEYSPACE, "code", List.of("a"), List.of(ScalarType.INT), true);
    private static final Schema KEYSPACE_SCHEMA =
            Schema.EMPTY.withKeyspaces(List.of(new Keyspace(Shipments.KEYSPACE, Map.of(), true)));

    @Test
    void refusesLongerTypeInPartitionKey() {
        assertThatThrownBy(() -> restoreTable(TYPE, ScalarType.INT, addField(ScalarType.INT)))
                .hasMessageContainingAll("has more fields than in the backup", "partition key column id");
    }

    @Test
    void acceptsEqualTypeInPartitionKey() {
        assertThat(restoreTable(TYPE, ScalarType.INT, TYPE)).containsExactly(TYPE, ScalarType.INT);
    }

    @Test
    void adoptsLongerTypeInClusteringOnlyIfItIsOrdered() {
        assertThat(restoreTable(ScalarType.INT, TYPE, addField(ScalarType.INT)))
                .containsExactly(ScalarType.INT, addField(ScalarType.INT));
        assertThatThrownBy(() -> restoreTable(ScalarType.INT, TYPE, addField(ScalarType.DURATION)))
                .hasMessageContaining("a duration has no order");
    }

    @Test
    void prefixesViewNamesOfTableThatOnlyChangesItsKeyspace() {
        Table view = Shipments.createDriverView(2);
        var plan = new RestorePlan(
                KEYSPACE_SCHEMA.withTables(List.of(Shipments.TABLE, view)),
                new BackupOptions("/backups", "first", "freight.shipments", "other.shipments", false));

        assertThat(plan.checkConflicts(Schema.EMPTY).getViews())
                .extracting(Table::getQualifiedName)
                .containsExactly("other.shipments_" + view.name());
    }

    @Test
    void dropsAndReportsEncryptionOptionsOfTablesAndViews() {
        Map<String, String> options = Map.of("compression", "{'class': 'Encryptor'}", "comment", "'cipher'");
        Table view = Shipments.createDriverView(2);
        var backupOptions = new BackupOptions("/backups", "first", null, null, false);
        var plan = new RestorePlan(
                KEYSPACE_SCHEMA.withTables(List.of(Shipments.TABLE.withOptions(options), view.withOptions(options))),
                backupOptions);

        Schema schema = plan.publishTables(plan.stageTables(Schema.EMPTY, 7, null, true), 7);

        assertThat(schema.tables())
                .hasSize(2)
                .allSatisfy(table ->
                        assertThat(table.options()).containsKey("comment").doesNotContainKey("compression"));
        assertThat(DroppedEncryption.describeTables(7, schema))
                .contains("freight.shipments, " + view.getQualifiedName() + " were dropped");
        assertThat(DroppedEncryption.describeTables(8, schema)).isNull();
        assertThat(DroppedEncryption.describeTables(
                        7, new RestorePlan(schema, backupOptions).checkConflicts(Schema.EMPTY)))
                .isNull();
    }

    private static UserType addField(CqlType fieldType) {
        return new UserType(TYPE.keyspace(), TYPE.name(), List.of("a", "b"), List.of(ScalarType.INT, fieldType), true);
    }

    /** Returns the column types of the restored table. */
    private static List<CqlType> restoreTable(CqlType keyType, CqlType clusteringType, UserType existingType) {
        Table table = new Table(
                1,
                Shipments.KEYSPACE,
                "stops",
                List.of(new Column(0, "id", keyType, ColumnKind.PARTITION_KEY, false)),
                List.of(new Column(1, "stop", clusteringType, ColumnKind.CLUSTERING, false)),
                List.of(),
                Map.of(),
                null);
        var plan = new RestorePlan(
                KEYSPACE_SCHEMA.withUserType(TYPE).withTable(table),
                new BackupOptions("/backups", "first", null, null, false));
        return plan.checkConflicts(KEYSPACE_SCHEMA.withUserType(existingType)).tables().getFirst().getColumns().stream()
                .map(Column::type)
                .toList();
    }
}
