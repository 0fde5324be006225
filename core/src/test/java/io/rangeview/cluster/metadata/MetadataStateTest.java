package io.rangeview.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.cluster.InternalCommand.CancelMove;
import io.rangeview.cluster.InternalCommand.JoinNode;
import io.rangeview.cluster.InternalCommand.StartMove;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.MetadataCommand.AlterRole;
import io.rangeview.cluster.MetadataCommand.CreateRole;
import io.rangeview.cluster.MetadataCommand.DropRole;
import io.rangeview.cluster.MetadataCommand.GrantPermission;
import io.rangeview.cluster.MetadataCommand.RemoveNode;
import io.rangeview.cluster.MetadataCommand.ReportJobProgress;
import io.rangeview.cluster.MetadataCommand.ReportSegmentDrift;
import io.rangeview.cluster.MetadataCommand.RevokePermission;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Json;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Membership;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
    private static final PasswordHash PASSWORD = new PasswordHash(1, "c2FsdA==", "aGFzaA==");

    private final MetadataFixture cluster = new MetadataFixture("abc", 8);

    @Test
    void appliesABatchOnceAndIgnoresItsLateDuplicate() {
        MetadataEntry first = createDriftEntry(1);
        MetadataState state = cluster.getState()
                .applyEntry(first)
                .applyEntry(first)
                .applyEntry(createDriftEntry(2))
                .applyEntry(first);
        assertThat(state.metadata().unreportedDrift().driftedSegmentCount()).isEqualTo(2);
    }

    @Test
    void snapshotSurvivesItsEncoding() {
        cluster.submit(new UpdateSchema(0, MetadataFixture.addView(Schema.EMPTY)));
        cluster.submit(
                new ReportJobProgress(1, 2, new JobProgress(0, true, 1, 1, List.of(7L), List.of(3), 1, 2, 3, null)));
        cluster.submit(new CreateRole(new Role("admin", PASSWORD, List.of(Grant.CLUSTER_ADMIN))));
        cluster.replaceDisk(3);
        cluster.runPlanner();
        cluster.submit(new DropRole("absent"));
        MetadataSnapshot snapshot = new MetadataSnapshot(
                3, new AppliedPosition(9, 2, Membership.ofVoters(4, List.of(1L))), cluster.getState());
        assertThat(MetadataSnapshot.readFrom(new ByteReader(snapshot.toBytes())))
                .isEqualTo(snapshot);
    }

    @Test
    void refusesAStaleSchemaWithoutANewVersion() {
        cluster.submit(new UpdateSchema(0, MetadataFixture.addView(Schema.EMPTY)));
        ClusterMetadata before = cluster.getMetadata();
        assertThat(cluster.submit(new UpdateSchema(0, MetadataFixture.addView(Schema.EMPTY)))
                        .message())
                .isEqualTo("schema version is 1, expected 0");
        assertThat(cluster.getMetadata()).isSameAs(before);
    }

    @Test
    void refusesARemovalThatLeavesTooFewNodes() {
        assertThat(cluster.submit(new RemoveNode(2)).message()).contains("2 nodes would remain for 3 replicas");
        assertThat(cluster.submit(new RemoveNode(99)).message()).contains("not a member");
    }

    @Test
    void neverReadmitsARemovedNode() {
        cluster.addNode('b');
        cluster.submit(new RemoveNode(2));
        cluster.restartNode(2);
        cluster.runUntilStable();
        assertThat(cluster.getMetadata().findRemovedNode(2)).returns(true, RemovedNode::wasAlive);
        assertThat(cluster.submit(new JoinNode(MetadataFixture.createNode(2, 'b')))
                        .isAccepted())
                .isFalse();
    }

    @Test
    void activatesWhicheverDiskLastClaimedAnAddress() {
        long newNodeId = cluster.replaceDisk(2);
        assertThat(cluster.getMetadata().findMember(2).leaveCause()).isEqualTo(LeaveCause.REPLACED);
        cluster.restartNode(2);
        assertThat(cluster.getMetadata().findMember(2).isActive()).isTrue();
        assertThat(cluster.getMetadata().findMember(newNodeId).leaveCause()).isEqualTo(LeaveCause.REPLACED);
    }

    @Test
    void keepsTheSourceUntilTheSwapIsReportedAndRefusesStaleSteps() {
        long targetId = cluster.addNode('a');
        cluster.submit(new StartMove(
                0, 1, new ReplicaMove(1, targetId, 0, ReplicaMove.Step.COPYING, ReplicaMove.Reason.REBALANCE)));
        cluster.submit(new AdvanceMove(0, 2));
        assertThat(cluster.submit(new AdvanceMove(0, 2)).isAccepted()).isFalse();
        assertThat(cluster.submit(new CancelMove(0, 2)).isAccepted()).isFalse();
        assertThat(cluster.getPlacement(0).replicas()).containsExactly(1L, 2L, 3L);
        cluster.submit(new AdvanceMove(0, 3));
        assertThat(cluster.getPlacement(0).replicas()).containsExactly(targetId, 2L, 3L);
        assertThat(cluster.getPlacement(0).getInitialPosition(2)).isEqualTo(AppliedPosition.EMPTY);
    }

    @Test
    void keepsTheLastAdministrator() {
        cluster.submit(new CreateRole(new Role("admin", PASSWORD, List.of(Grant.CLUSTER_ADMIN))));
        assertThat(cluster.submit(new CreateRole(new Role("admin", PASSWORD, List.of())))
                        .message())
                .contains("already exists");
        assertThat(cluster.submit(new DropRole("admin")).isAccepted()).isFalse();
        assertThat(cluster.submit(new RevokePermission("admin", Grant.CLUSTER_ADMIN))
                        .isAccepted())
                .isFalse();
        assertThat(cluster.submit(new AlterRole("admin", null, false, null)).isAccepted())
                .isFalse();
        assertThat(cluster.submit(new AlterRole("admin", null, null, false)).isAccepted())
                .isFalse();
        cluster.submit(new CreateRole(new Role("successor", PASSWORD, List.of())));
        cluster.submit(new GrantPermission("successor", Grant.CLUSTER_ADMIN));
        assertThat(cluster.submit(new DropRole("admin")).isAccepted()).isTrue();
    }

    @Test
    void limitsAGrantToItsPermissionAndToTheLifetimeOfItsKeyspace() {
        Schema schema = MetadataFixture.addView(Schema.EMPTY);
        cluster.submit(new UpdateSchema(0, schema));
        cluster.submit(new CreateRole(new Role("dispatcher", PASSWORD, List.of())));
        cluster.submit(new GrantPermission("dispatcher", new Grant(Permission.READ, "freight")));
        Role role = cluster.getMetadata().findRole("dispatcher");
        assertThat(role.hasPermission(Permission.READ, "freight")).isTrue();
        assertThat(role.hasPermission(Permission.WRITE, "freight")).isFalse();
        assertThat(role.hasPermission(Permission.READ, "other")).isFalse();
        assertThat(role.hasPermission(Permission.READ, null)).isFalse();
        cluster.submit(new UpdateSchema(1, schema.withContent(List.of(), List.of())));
        assertThat(cluster.getMetadata().findRole("dispatcher").grants()).isEmpty();
    }

    @Test
    void storedRoleWithoutALoginOptionCanLogIn() {
        String json = """
                {"name": "old", "password_hash": %s, "grants": [{"permission": "ADMIN", "keyspace": null}]}""".formatted(new String(Json.encode(PASSWORD), UTF_8));
        Role role = Json.decode(json.getBytes(UTF_8), Role.class);
        assertThat(role.findLoginHash()).isEqualTo(PASSWORD);
        assertThat(role.isSuperuser()).isTrue();

        Role disabledRole = role.withOptions(null, false, null, null);
        assertThat(Json.decode(Json.encode(disabledRole), Role.class).findLoginHash())
                .isNull();
    }

    @Test
    void acceptsOnlyTheAlteredPassword() {
        cluster.submit(new CreateRole(new Role("dispatcher", PASSWORD, List.of())));
        cluster.submit(new AlterRole("dispatcher", PasswordHash.create("secret", new Random(1)), null, null));
        PasswordHash stored = cluster.getMetadata().findRole("dispatcher").passwordHash();
        assertThat(stored.matchesPassword("secret")).isTrue();
        assertThat(stored.matchesPassword("")).isFalse();
        assertThat(cluster.getMetadata().toString()).doesNotContain(stored.hash());
    }

    private static MetadataEntry createDriftEntry(long sequence) {
        return new MetadataEntry(
                FeatureState.UNVERSIONED,
                0,
                true,
                List.of(),
                new CommandBatch(2, sequence, sequence, List.of(new ReportSegmentDrift(2, 1, 10))));
    }
}
