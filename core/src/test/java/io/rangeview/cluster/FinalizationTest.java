package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.metadata.UnsupportedVersionException;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.codec.FeatureVersions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FinalizationTest {
    private static final int OLD_VERSION = FeatureVersions.FIRST;
    private static final int NEW_VERSION = FeatureVersions.SUPPORTED.latest();
    private static final int NODE_COUNT = 4;

    private final int[] markedVersions = new int[NODE_COUNT + 1];
    private int installedVersion = OLD_VERSION;
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            NODE_COUNT,
            index -> new VersionSupport(
                    new FeatureVersions(OLD_VERSION, installedVersion),
                    version -> markedVersions[index] = Math.max(markedVersions[index], version)));

    @BeforeEach
    void upgradeAllNodes() {
        installedVersion = NEW_VERSION;
        for (int index = 0; index < NODE_COUNT; index++) {
            cluster.restartNode(index);
            cluster.waitUntilStable(NODE_COUNT);
        }
    }

    @Test
    void marksNoDirectoryBeforeTheCommandEvenOnANewNode() {
        cluster.addNode();
        cluster.waitUntilStable(NODE_COUNT + 1);

        assertThat(markedVersions).containsOnly(OLD_VERSION);
        assertThat(getActiveVersion()).isEqualTo(OLD_VERSION);
    }

    @Test
    void waitsForAMemberThatDiedAndForOneThatJoinedMeanwhile() {
        cluster.killNode(3);
        startBlockedFinalization();

        long newNodeId = cluster.addNode().getNodeId();
        cluster.waitUntil(
                "the node has joined", () -> cluster.getNewestMetadata().findMember(newNodeId) != null);
        cluster.restartNode(3);
        waitUntilActive();

        assertThat(markedVersions).containsOnly(NEW_VERSION);
    }

    @Test
    void endsWhenTheDeadMemberIsRemoved() {
        cluster.killNode(3);
        startBlockedFinalization();

        waitUntilActive();

        assertThat(cluster.getNewestMetadata().members()).hasSize(NODE_COUNT - 1);
    }

    @Test
    void waitsForAMemberThatWasRolledBackAsItStarted() {
        installedVersion = OLD_VERSION;
        cluster.restartNode(3);
        startBlockedFinalization();
        cluster.waitUntilStable(NODE_COUNT);
        assertThat(markedVersions[3]).isEqualTo(OLD_VERSION);

        installedVersion = NEW_VERSION;
        cluster.restartNode(3);
        waitUntilActive();

        assertThat(markedVersions[3]).isEqualTo(NEW_VERSION);
    }

    @Test
    void previousBuildRefusesTheStoredMetadata() {
        cluster.waitForResult(cluster.getNode(0).getService().submit(new MetadataCommand.FinalizeUpgrade(NEW_VERSION)));
        waitUntilActive();
        cluster.waitUntilStable(NODE_COUNT);

        installedVersion = OLD_VERSION;

        assertThatThrownBy(() -> cluster.restartNode(3)).isInstanceOf(UnsupportedVersionException.class);
    }

    private void startBlockedFinalization() {
        cluster.waitForResult(cluster.getNode(0).getService().submit(new MetadataCommand.FinalizeUpgrade(NEW_VERSION)));
        cluster.getSimulator().runFor(Duration.ofSeconds(3));
        assertThat(cluster.getNewestMetadata().features().markedNodeIds()).hasSize(NODE_COUNT - 1);
        assertThat(getActiveVersion()).isEqualTo(OLD_VERSION);
    }

    private void waitUntilActive() {
        cluster.waitUntil("the new version is active", () -> getActiveVersion() == NEW_VERSION);
    }

    private int getActiveVersion() {
        return cluster.getNewestMetadata().features().activeVersion();
    }
}
