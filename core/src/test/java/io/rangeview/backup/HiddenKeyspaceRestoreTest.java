package io.rangeview.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.simulation.model.Shipments;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 allowed a user keyspace {@code system_traces}. The system keyspace of that name hides its tables. */
final class HiddenKeyspaceRestoreTest {
    private static final String KEYSPACE = "system_traces";

    @Test
    void restoreCreatesNoHiddenTable() {
        Schema source = Schema.EMPTY.withContent(
                List.of(new Keyspace(KEYSPACE, Map.of(), true)), List.of(Shipments.TABLE.withName(KEYSPACE, "notes")));

        Schema restored = new RestorePlan(source, new BackupOptions("/backups", "first", null, null, false))
                .checkConflicts(Schema.EMPTY);

        assertThat(restored.tables())
                .extracting(Table::keyspace)
                .as("keyspaces of the restored tables")
                .containsExactly("restored_system_traces");
    }

    @Test
    void restoreOfOneTableMovesItsUserType() {
        var type = new UserType(KEYSPACE, "address", List.of("street"), List.of(ScalarType.TEXT), false);
        List<Column> columns = Shipments.TABLE.getColumns();
        columns.add(new Column(Shipments.TABLE.nextColumnId(), "address", type, ColumnKind.REGULAR, false));
        Schema source = Schema.EMPTY.withContent(
                List.of(new Keyspace(KEYSPACE, Map.of(), true, List.of(type))),
                List.of(Shipments.TABLE.withColumns(columns).withName(KEYSPACE, "notes")));

        Schema restored = new RestorePlan(
                        source, new BackupOptions("/backups", "first", KEYSPACE + ".notes", null, false))
                .checkConflicts(Schema.EMPTY);

        UserType restoredType = restored.findKeyspace("restored_system_traces").findUserType("address");
        assertThat(restoredType.keyspace()).isEqualTo("restored_system_traces");
        assertThat(restored.findTable("restored_system_traces", "notes").getColumns())
                .extracting(Column::type)
                .contains(restoredType);
    }
}
