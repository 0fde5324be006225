package io.rangeview.cluster.placement;

import static io.rangeview.cluster.metadata.MetadataFixture.NODE_DOWN_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.InternalCommand.JoinNode;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand.SetPreferredSite;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SitePlanTest {
    private static final int RANGE_COUNT = 64;

    private MetadataFixture cluster;

    @ParameterizedTest
    @CsvSource({"ABC, false", "AAABC, false", "AAAAAABBC, false", "ABCABCABC, false", "AABBCC, true", "AAAAAABBCC, true"
    })
    void leavesNoSiteWithAMajorityOfAnyGroup(String sites, boolean hasFiveReplicas) {
        createCluster(sites, hasFiveReplicas);

        assertSpreadOverSites();
        assertThat(cluster.getStartedMoveCount()).isZero();
    }

    @Test
    void spreadsOverSitesThatJoinLater() {
        createCluster("AAAA", false);
        "CBCB".chars().forEach(site -> cluster.addNode((char) site));
        cluster.runUntilStable();

        assertSpreadOverSites();
    }

    @Test
    void movesNoReplicaWhileRacksBecomeSites() {
        createCluster("abcabcabc", false);
        for (long firstId = 1; firstId <= 3; firstId++) {
            long[] rackNodeIds = {firstId, firstId + 3, firstId + 6};
            cluster.stopNodes(rackNodeIds);
            for (long nodeId : rackNodeIds) {
                NodeInfo info = cluster.getMetadata().findMember(nodeId).info();
                cluster.submit(new JoinNode(new NodeInfo(
                        info.id(), info.rack(), info.rack(), info.machine(), info.address(), 7000, 9042, 7180)));
                cluster.restartNode(nodeId);
                cluster.runUntilStable();
            }
        }

        assertThat(cluster.getMetadata().listSites()).hasSize(3);
        assertThat(cluster.getStartedMoveCount()).isZero();
    }

    @Test
    void balancesLeadersWithinThePreferredSiteUntilItIsCleared() {
        createCluster("ABCABC", false);
        cluster.submit(new SetPreferredSite("site-B"));
        cluster.runUntilStable();
        assertThat(countLeaders()).isEqualTo(Map.of(2L, 32, 5L, 32));

        cluster.addNode('B');
        cluster.addNode('B');
        cluster.runUntilStable();
        assertThat(countLeaders()).isEqualTo(Map.of(2L, 16, 5L, 16, 7L, 16, 8L, 16));

        cluster.submit(new SetPreferredSite(null));
        cluster.runUntilStable();
        assertThat(countLeaders().values()).containsOnly(8);
    }

    @Test
    void movesThePreferenceAwayFromALostSite() {
        createCluster("ABCABC", false);
        cluster.submit(new SetPreferredSite("site-A"));
        cluster.runUntilStable();
        cluster.stopNodes(1, 4);
        cluster.submit(new SetPreferredSite("site-C"));
        cluster.runUntilStable();

        assertThat(countLeaders()).containsOnlyKeys(3L, 6L);
    }

    @Test
    void refusesAnUnknownPreferredSite() {
        createCluster("ABC", false);

        assertThat(cluster.submit(new SetPreferredSite("site-D")).isAccepted()).isFalse();
        assertThat(cluster.getMetadata().preferredSite()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"ABCBC, false", "ABCABCABC, false", "ABCABCBC, true", "AABBBBBBBBCCCCCCCC, false"})
    void startsNoCopyForALostSite(String sites, boolean hasFiveReplicas) {
        createCluster(sites, hasFiveReplicas);
        cluster.stopNodes(cluster.getMetadata().members().stream()
                .filter(member -> member.info().site().equals("site-A"))
                .mapToLong(Member::getId)
                .toArray());
        cluster.advanceTime(NODE_DOWN_TIMEOUT.multipliedBy(10));

        assertThat(cluster.runPlanner()).isEmpty();
    }

    @Test
    void replacesADeadNodeWithinItsSite() {
        createCluster("ABCABCBC", false);
        cluster.stopNodes(1);
        cluster.advanceTime(NODE_DOWN_TIMEOUT);
        cluster.runUntilStable();

        assertThat(cluster.countReplicas(4)).isEqualTo(RANGE_COUNT);
    }

    @Test
    void decodesAMemberOfAnEarlierReleaseIntoTheDefaultSite() {
        String json =
                "{'id':1,'rack':'r','machine':'m','address':'127.0.0.1','internode_port':1,'cql_port':2,'admin_port':3}";

        assertThat(Json.decode(json.replace('\'', '"').getBytes(UTF_8), NodeInfo.class)
                        .site())
                .isEqualTo("datacenter1");
    }

    private void createCluster(String sites, boolean hasFiveReplicas) {
        createCluster(sites, hasFiveReplicas, FeatureVersions.FIRST);
    }

    private void createCluster(String sites, boolean hasFiveReplicas, int featureVersion) {
        cluster = new MetadataFixture(
                sites,
                RANGE_COUNT,
                hasFiveReplicas ? ReplicaLayout.FIVE_REPLICAS : ReplicaLayout.THREE_REPLICAS,
                featureVersion);
        cluster.runUntilStable();
    }

    /** The planner of an earlier build would move the replicas back. */
    @Test
    void preferredOneOfTwoSitesGetsNoReplicaBeforeFeatureVersion8() {
        createCluster("ABAB", false, FeatureVersions.CORRECTED_APPLY);

        cluster.submit(new SetPreferredSite("site-B"));
        cluster.runUntilStable();

        assertThat(cluster.getStartedMoveCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"ABAB, false", "ABABAB, false", "AAAAAABB, false", "ABABABAB, true", "ABABAB, true", "AAAAAABBBB, true"
    })
    void preferredOneOfTwoSitesGetsEveryMajority(String sites, boolean hasFiveReplicas) {
        createCluster(sites, hasFiveReplicas, FeatureVersions.DATA_PATH);

        cluster.submit(new SetPreferredSite("site-B"));
        cluster.runUntilStable();

        ClusterMetadata metadata = cluster.getMetadata();
        for (RangePlacement placement : metadata.ranges()) {
            assertThat(listSites(placement.getViewReplicas())).containsExactlyInAnyOrder("site-A", "site-B", "site-B");
            assertThat(Collections.frequency(listSites(placement.getVoters()), "site-B"))
                    .isEqualTo(placement.getVoters().size() / 2 + 1);
        }
        List<Long> voters = VoterSelector.selectVoters(
                metadata.members(), metadata.replicaLayout(), metadata.findMajoritySite(), List.of(), _ -> true);
        assertThat(Collections.frequency(listSites(voters), "site-B")).isEqualTo(voters.size() / 2 + 1);
    }

    @Test
    void thirdSiteEndsTheMajorityOfThePreferredOne() {
        createCluster("ABAB", false, FeatureVersions.DATA_PATH);
        cluster.submit(new SetPreferredSite("site-B"));
        cluster.runUntilStable();

        cluster.addNode('C');
        cluster.runUntilStable();

        assertSpreadOverSites();
    }

    private Map<Long, Integer> countLeaders() {
        return cluster.getMetadata().ranges().stream()
                .collect(Collectors.toMap(RangePlacement::preferredLeaderId, _ -> 1, Integer::sum));
    }

    private void assertSpreadOverSites() {
        for (RangePlacement placement : cluster.getMetadata().ranges()) {
            assertThat(listSites(placement.getViewReplicas())).containsExactly("site-A", "site-B", "site-C");
            assertNoSiteHasMajority(placement.replicas());
        }
        assertNoSiteHasMajority(VoterSelector.selectVoters(
                cluster.getMetadata().members(), cluster.getMetadata().replicaLayout(), List.of(), _ -> true));
    }

    private void assertNoSiteHasMajority(List<Long> voterIds) {
        List<String> sites = listSites(voterIds);
        assertThat(sites).allMatch(site -> Collections.frequency(sites, site) <= sites.size() / 2);
    }

    private List<String> listSites(List<Long> nodeIds) {
        return nodeIds.stream()
                .map(nodeId -> cluster.getMetadata().findMember(nodeId).info().site())
                .toList();
    }
}
