package io.rangeview.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Membership;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.DurableFile;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery takes the rename of a view from its ranges, and another survivor reports its revocations. */
final class RecoveryHistoryTest {
    private static final String ROLE_NAME = "viewer";
    private static final Grant OTHER_GRANT = new Grant(Permission.WRITE, null);
    private static final Grant RENAMED_GRANT = new Grant(Permission.READ, "freight", "renamed");

    private final MetadataFixture fixture =
            new MetadataFixture("abc", 4, ReplicaLayout.THREE_REPLICAS, FeatureVersions.CORRECTED_APPLY);
    private Schema renamedSchema;
    private MetadataSnapshot recovered;

    @BeforeEach
    void recoverWithRenamedView() {
        Schema schema = MetadataFixture.addView(fixture.getMetadata().schema());
        updateSchema(schema);
        Table view = schema.tables().getLast();
        var viewGrant = new Grant(Permission.READ, view.keyspace(), view.name());
        fixture.submit(
                new MetadataCommand.CreateRole(new Role(ROLE_NAME, null, List.of(viewGrant, OTHER_GRANT), false)));
        renamedSchema = schema.withTables(List.of(schema.tables().getFirst(), view.withName("freight", "renamed")));
        var file = new DurableFile() {
            private byte[] content = createSnapshot().toBytes();

            @Override
            public byte[] read() {
                return content;
            }

            @Override
            public void write(byte[] newContent) {
                content = newContent;
            }
        };
        MetadataRecovery.forceSingleVoter(file, 1, (_, _) -> renamedSchema);
        recovered = MetadataSnapshot.readFrom(new ByteReader(file.read()));
    }

    @Test
    void revocationOnTheNewNameIsApplied() {
        updateSchema(renamedSchema);
        fixture.submit(new MetadataCommand.RevokePermission(ROLE_NAME, RENAMED_GRANT));

        assertThat(listRemainingGrants()).containsExactly(OTHER_GRANT);
    }

    @Test
    void survivorWithoutTheRenameDoesNotRevokeTheGrantOnTheView() {
        fixture.submit(new MetadataCommand.RevokePermission(ROLE_NAME, OTHER_GRANT));

        assertThat(listRemainingGrants()).containsExactly(RENAMED_GRANT);
    }

    @Test
    @ExpectedFailure(message = "[grants after the report]")
    void revocationIsAppliedToAViewThatWasRenamedSinceTheRecovery() {
        renameView("renamed_since");
        recovered = new MetadataSnapshot(
                recovered.epoch(), recovered.position(), fixture.getState(), recovered.recoveryHistory());
        renameView("name_on_survivor");
        assertThat(fixture.submit(new MetadataCommand.RevokePermission(
                                ROLE_NAME, new Grant(Permission.READ, "freight", "name_on_survivor")))
                        .isAccepted())
                .isTrue();
        assertThat(fixture.getMetadata().roles().getFirst().grants()).containsExactly(OTHER_GRANT);

        assertThat(listRemainingGrants()).as("grants after the report").containsExactly(OTHER_GRANT);
    }

    private void renameView(String name) {
        Schema schema = fixture.getMetadata().schema();
        updateSchema(schema.withTables(
                List.of(schema.tables().getFirst(), schema.tables().getLast().withName("freight", name))));
    }

    private List<Grant> listRemainingGrants() {
        return MissedRevocation.applyRevocations(
                        RecoveryHistory.listMissedRevocations(createSnapshot(), recovered),
                        recovered.getMetadata().roles())
                .getFirst()
                .grants();
    }

    private void updateSchema(Schema schema) {
        var command =
                new MetadataCommand.UpdateSchema(fixture.getMetadata().schema().version(), schema);
        assertThat(fixture.submit(command).isAccepted()).isTrue();
    }

    private MetadataSnapshot createSnapshot() {
        return new MetadataSnapshot(
                0, new AppliedPosition(1, 1, Membership.ofVoters(1, List.of(1L))), fixture.getState());
    }
}
