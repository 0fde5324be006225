package io.rangeview.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 allowed a user keyspace {@code system_traces}. The system keyspace of that name hides its tables. */
final class HiddenKeyspaceRestoreTest {
    private static final String KEYSPACE = "system_traces";

    @Test
    @ExpectedFailure(message = "[keyspaces of the restored tables]")
    void restoreCreatesNoHiddenTable() {
        Schema source = Schema.EMPTY.withContent(
                List.of(new Keyspace(KEYSPACE, Map.of(), true)), List.of(Shipments.TABLE.withName(KEYSPACE, "notes")));

        Schema restored = new RestorePlan(source, new BackupOptions("/backups", "first", null, null, false))
                .checkConflicts(Schema.EMPTY);

        assertThat(restored.tables())
                .extracting(Table::keyspace)
                .as("keyspaces of the restored tables")
                .doesNotContain(KEYSPACE);
    }
}
