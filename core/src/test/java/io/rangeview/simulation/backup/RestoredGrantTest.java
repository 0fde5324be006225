package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.HiddenKeyspace;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A role has a grant on a table, and both are restored into an empty schema. */
final class RestoredGrantTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void restoresTheGrantOfAnOrdinaryKeyspace() {
        assertGrantIsRestored("traces", "traces");

        assertThat(describeRenames()).isEmpty();
    }

    @Test
    void restoresTheGrantOfARenamedKeyspace() {
        assertGrantIsRestored("system_traces", "restored_system_traces");

        assertThat(describeRenames()).singleElement().asString().contains("restored as restored_system_traces");
    }

    private List<String> describeRenames() {
        return getMetadata(cluster).jobs().stream()
                .map(job ->
                        HiddenKeyspace.describeRename(job, getMetadata(cluster).schema()))
                .filter(Objects::nonNull)
                .toList();
    }

    private void assertGrantIsRestored(String keyspace, String restoredKeyspace) {
        changeSchema(
                cluster,
                Schema.EMPTY.withContent(
                        List.of(new Keyspace(keyspace, Map.of(), true)),
                        List.of(Shipments.TABLE.withId(2).withName(keyspace, "notes"))));
        var grant = new Grant(Permission.READ, keyspace, "notes");
        var keyspaceGrant = new Grant(Permission.WRITE, keyspace);
        submitCommand(
                cluster,
                new MetadataCommand.CreateRole(new Role("reader", null, List.of(grant, keyspaceGrant), false)));
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        submitCommand(cluster, new MetadataCommand.DropRole("reader"));
        changeSchema(cluster, Schema.EMPTY);

        completeJob(cluster, JobKind.RESTORE, WHOLE_BACKUP);

        assertThat(getMetadata(cluster).schema().findTable(restoredKeyspace, "notes"))
                .isNotNull();
        assertThat(getMetadata(cluster).findRole("reader").grants())
                .as("restored grants")
                .containsExactly(
                        new Grant(Permission.READ, restoredKeyspace, "notes"),
                        new Grant(Permission.WRITE, restoredKeyspace));
    }
}
