package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeStatus;
import io.rangeview.schema.Schema;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterHintsTest {
    private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

    private final FakeNode node = new FakeNode();

    @Test
    void givesNoHintAboutAWellConfiguredCluster() {
        long expiryMillis = NOW.plus(Duration.ofDays(15)).toEpochMilli();
        node.statuses.replaceAll((_, status) ->
                status.withProcess(new NodeStatus.ProcessState("1.0", 1 << 30, 1 << 30, expiryMillis), 0));
        assertThat(listHints()).isEmpty();
    }

    @Test
    void reportsNodesThatTheRangesCannotOccupy() {
        for (int nodeId = 4; nodeId <= 9; nodeId++) {
            node.addMember(nodeId, "127.0.0." + nodeId);
        }
        assertThat(listHints())
                .satisfiesExactly(
                        hint -> assertThat(hint).startsWith("2 ranges are too few for 9 nodes, so at least 3 of them"),
                        hint -> assertThat(hint).contains("witnesses"));
    }

    @Test
    void recommendsWitnessesOnceTheClusterHasGrownToNineNodes() {
        for (int nodeId = 4; nodeId <= 8; nodeId++) {
            node.addMember(nodeId, "127.0.0." + nodeId);
        }
        assertThat(listHints()).noneMatch(hint -> hint.contains("witnesses"));

        node.addMember(9, "127.0.0.9");

        assertThat(listHints()).anyMatch(hint -> hint.endsWith("run 'rangeview replication --witnesses 2'"));
    }

    @Test
    void reportsMixedVersionsExcessMemoryAndAnExpiringCertificate() {
        long expiryMillis = NOW.plus(Duration.ofDays(13)).toEpochMilli();
        node.statuses.replaceAll((nodeId, status) -> status.withProcess(
                nodeId == 2
                        ? new NodeStatus.ProcessState("1.1", 2L << 30, 1 << 30, expiryMillis)
                        : new NodeStatus.ProcessState("1.0", 0, 0, 0),
                0));
        assertThat(listHints())
                .containsExactly(
                        "the nodes run different versions: 1.0, 1.1",
                        "on node 127.0.0.2, memory is 2048m, but the container or machine has only 1024m,"
                                + " so the kernel may kill the node",
                        "on node 127.0.0.2, the certificate is valid only until 2030-01-14T00:00:00Z");
    }

    @Test
    void namesTableWhoseOptionAsksForEncryption() {
        Schema schema = node.getMetadata().schema();
        node.metadataOverride = node.getMetadata()
                .withSchema(schema.withTables(List.of(
                        schema.tables().getFirst().withOptions(Map.of("compression", "{'class': 'Encryptor'}")))));

        assertThat(listHints()).singleElement().asString().startsWith("ks.shipments is not encrypted");
    }

    private List<String> listHints() {
        return ClusterHints.listHints(node.getMetadata(), node.statuses, NOW);
    }
}
