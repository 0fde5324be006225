package io.rangeview.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataCommand.CreateRole;
import io.rangeview.cluster.MetadataCommand.DropRole;
import io.rangeview.cluster.MetadataCommand.GrantPermission;
import io.rangeview.cluster.MetadataCommand.RevokePermissions;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleRequirement;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoleTransitionsTest {
    private static final Grant SCHEMA_GRANT = new Grant(Permission.SCHEMA, "freight");

    private final MetadataFixture cluster = new MetadataFixture("abc", 4);

    @BeforeEach
    void createKeyspace() {
        changeSchema(null);
    }

    @Test
    void commandIsAuthorizedWhenItIsApplied() {
        RoleRequirement requirement =
                new RoleRequirement("app", createRole(SCHEMA_GRANT).id(), SCHEMA_GRANT);
        assertThat(changeSchema(requirement).isAccepted()).isTrue();
        Schema schema = cluster.getMetadata().schema();

        revokePermissions("freight", Permission.SCHEMA);
        assertThat(changeSchema(requirement)).isEqualTo(CommandResult.UNAUTHORIZED);
        cluster.submit(new DropRole("app"));
        assertThat(changeSchema(requirement)).isEqualTo(CommandResult.UNAUTHORIZED);
        createRole(SCHEMA_GRANT);
        assertThat(changeSchema(requirement)).isEqualTo(CommandResult.UNAUTHORIZED);

        assertThat(cluster.getMetadata().schema()).isEqualTo(schema);
    }

    @Test
    void revocationSplitsAdminOnAKeyspace() {
        createRole(new Grant(Permission.ADMIN, "freight"));

        revokePermissions("freight", Permission.READ, Permission.WRITE);

        assertThat(cluster.getMetadata().findRole("app").grants()).containsExactly(SCHEMA_GRANT);
    }

    @Test
    void disabledLoginStaysEndedAfterItsReversal() {
        var cluster = new MetadataFixture("abc", 4, ReplicaLayout.THREE_REPLICAS, FeatureVersions.DATA_PATH);
        cluster.submit(new MetadataCommand.CreateRole(new Role("porter", null, List.of(), false)));
        var login = new RoleRequirement(
                "porter", cluster.getMetadata().findRole("porter").id(), null);

        cluster.submit(new MetadataCommand.AlterRole("porter", null, true, null, true));
        assertThat(login.isMetBy(cluster.getMetadata().findRole("porter"))).isTrue();

        cluster.submit(new MetadataCommand.AlterRole("porter", null, false, null, null));
        cluster.submit(new MetadataCommand.AlterRole("porter", null, true, null, null));
        assertThat(login.isMetBy(cluster.getMetadata().findRole("porter"))).isFalse();
    }

    @Test
    void suspendedSuperuserChangesNothingAndCanBeDropped() {
        var cluster = new MetadataFixture("abc", 4, ReplicaLayout.THREE_REPLICAS, FeatureVersions.DATA_PATH);
        Role role = new Role("former", new PasswordHash(1, "", ""), List.of(Grant.CLUSTER_ADMIN)).withSuspension(true);
        cluster.submit(new MetadataCommand.CreateRole(role));
        var requirement = new RoleRequirement(
                "former", cluster.getMetadata().findRole("former").id(), Grant.CLUSTER_ADMIN);

        assertThat(cluster.submit(new MetadataCommand.RunAsRole(requirement, new MetadataCommand.ConfirmRoles()))
                        .isAccepted())
                .isFalse();
        assertThat(cluster.submit(new MetadataCommand.DropRole("former")).isAccepted())
                .isTrue();
    }

    @Test
    void revocationWithoutEffectIsRefusedUnlessTheRoleLacksThePermission() {
        createRole(new Grant(Permission.READ, null), new Grant(Permission.MONITOR, null));

        assertThat(revokePermissions("freight", Permission.READ).message()).contains("READ ON ALL KEYSPACES");
        assertThat(revokePermissions("fright", Permission.WRITE).message()).contains("keyspace fright does not exist");
        assertThat(revokePermissions("freight", Permission.WRITE, Permission.MONITOR))
                .isEqualTo(CommandResult.ACCEPTED);
    }

    @Test
    void grantOnATableEndsWithThatTable() {
        Schema schema = cluster.getMetadata().schema();
        Grant tableGrant = new Grant(Permission.READ, "freight", getView().name());
        createRole(tableGrant, SCHEMA_GRANT);

        cluster.submit(new UpdateSchema(schema.version(), schema.withTables(List.of())));

        assertThat(cluster.getMetadata().findRole("app").grants()).containsExactly(SCHEMA_GRANT);
        assertThat(cluster.submit(new GrantPermission("app", tableGrant)).message())
                .contains("does not exist");
    }

    @Test
    void grantFollowsARenamedViewButStaysWithItsNameInASwap() {
        changeSchema(null);
        renameViews("draft", "other");
        createRole(new Grant(Permission.READ, "freight", "draft"));
        Grant expectedGrant = new Grant(Permission.READ, "freight", "live");

        renameViews("live", "other");
        assertThat(cluster.getMetadata().findRole("app").grants()).containsExactly(expectedGrant);

        renameViews("other", "live");
        assertThat(cluster.getMetadata().findRole("app").grants()).containsExactly(expectedGrant);
    }

    private void renameViews(String... names) {
        var remainingNames = List.of(names).iterator();
        Schema schema = cluster.getMetadata().schema();
        List<Table> tables = schema.tables().stream()
                .map(table -> table.isView() ? table.withName("freight", remainingNames.next()) : table)
                .toList();
        assertThat(cluster.submit(new UpdateSchema(schema.version(), schema.withTables(tables)))
                        .isAccepted())
                .isTrue();
    }

    @Test
    void revocationOnAViewIsRefusedIfItsBaseTableOrKeyspaceCoversIt() {
        String viewName = getView().name();
        String baseName = cluster.getMetadata().schema().getBaseTable(getView()).name();
        createRole(new Grant(Permission.READ, "freight", baseName), SCHEMA_GRANT);

        assertThat(cluster.submit(new RevokePermissions("app", List.of(Permission.READ), "freight", viewName))
                        .message())
                .contains("READ ON TABLE freight." + baseName);
        assertThat(cluster.submit(new RevokePermissions("app", List.of(Permission.SCHEMA), "freight", viewName))
                        .message())
                .contains("ON KEYSPACE freight");
    }

    private Table getView() {
        return cluster.getMetadata().schema().tables().stream()
                .filter(Table::isView)
                .findAny()
                .orElseThrow();
    }

    private Role createRole(Grant... grants) {
        cluster.submit(new CreateRole(new Role("app", null, List.of(grants), false)));
        return cluster.getMetadata().findRole("app");
    }

    private CommandResult revokePermissions(String keyspace, Permission... permissions) {
        return cluster.submit(new RevokePermissions("app", List.of(permissions), keyspace, null));
    }

    private CommandResult changeSchema(@Nullable RoleRequirement requirement) {
        Schema schema = cluster.getMetadata().schema();
        return cluster.submit(new CommandOrigin(null, requirement)
                .wrapCommand(new UpdateSchema(schema.version(), MetadataFixture.addView(schema))));
    }
}
