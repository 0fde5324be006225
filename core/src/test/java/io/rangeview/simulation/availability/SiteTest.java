package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataCommand.SetPreferredSite;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SiteLayout;
import io.rangeview.simulation.cluster.SteadyLoad;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites. All times are simulated. */
final class SiteTest {
    private static final int RANGE_COUNT = 16;
    private static final int ROUND_TRIP_MILLIS = 30;
    private static final SiteLayout EQUIDISTANT_SITES = new SiteLayout(Collections.nCopies(3, ROUND_TRIP_MILLIS));

    private final Map<Channel, Long> remoteBytesByChannel = new EnumMap<>(Channel.class);
    private final Map<Channel, Long> localBytesByChannel = new EnumMap<>(Channel.class);
    private ShipmentCluster cluster;
    private boolean areBaseReplicasStalled;
    private boolean hasRemoteFeedToReturningSite;

    @ParameterizedTest
    @CsvSource({"6, false", "9, true", "15, false"})
    void writeFromThePreferredSiteTakesOneRoundTrip(int nodeCount, boolean hasFiveReplicas) {
        createCluster(nodeCount, hasFiveReplicas, EQUIDISTANT_SITES);
        preferSite("site1");

        List<Double> latencies = measureMillis(
                listMachines("site1"),
                (machine, id) -> cluster.startWrite(machine, id, List.of(createUpsert(0, id, 10))));

        assertThat(latencies.get(latencies.size() / 2)).isBetween((double) ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS + 5.0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewReadsStayInTheirSite(boolean doViewsExceedCache) {
        createCluster(9, false, EQUIDISTANT_SITES);
        preferSite("site1");
        cluster.getMachines()
                .forEach(machine -> machine.getDisk().getViewStore().setExceedsScanCache(doViewsExceedCache));

        List<Double> latencies = measureMillis(cluster.getMachines(), (machine, driver) -> {
            ReadRequest request = ModelRow.createRequest(
                    DRIVER_VIEW,
                    0,
                    KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(DRIVER_VIEW, List.of(Values.encodeInt(driver)))),
                    false,
                    10,
                    false);
            assertThat(request.isScan()).isFalse();
            return cluster.call(machine, node -> node.getDatabase().read(request));
        });

        assertThat(latencies.getLast()).isLessThan(ROUND_TRIP_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedsAndCopiesTakeASourceInTheirSite(boolean hasFiveReplicas) {
        createCluster(6, hasFiveReplicas, EQUIDISTANT_SITES);
        cluster.runFor(Duration.ofSeconds(15));
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, message) -> {
            countMessage(senderId, receiverId, channel, message);
            return false;
        });
        for (int id = 0; id < 200; id++) {
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, id, 20_000))));
        }
        assertFeedsAreLocal();
        cluster.getCluster().addMachine().start();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.assertConvergence(200);

        for (Channel channel : List.of(Channel.SNAPSHOT, Channel.PEER_COPY)) {
            assertThat(remoteBytesByChannel.getOrDefault(channel, 0L))
                    .as("bytes of %s between sites", channel)
                    .isLessThan(localBytesByChannel.get(channel) / 50);
        }
        remoteBytesByChannel.clear();
        cluster.writeRows(cluster.getMachine(0), 200, 1, 10);
        assertFeedsAreLocal();
    }

    @Test
    void distantSiteIsNotSlow() {
        createCluster(3, false, new SiteLayout(List.of(1, 60, 60)));
        preferSite("site2");

        for (int second = 0; second < 60; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(countLeaders(listMachines("site2"))).isEqualTo(RANGE_COUNT);
        }
    }

    @Test
    void nodeWithASlowLinkStillHandsOverItsRanges() {
        createCluster(9, false, EQUIDISTANT_SITES);
        preferSite("site0");
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(
                        cluster.getMachine(0).getAddress(),
                        Duration.ofMillis(50).toNanos(),
                        0);

        cluster.runFor(Duration.ofSeconds(90));

        assertThat(countLeaders(List.of(cluster.getMachine(0)))).isZero();
    }

    /** The sites have 2, 1 and 1 nodes, so the survivors are a majority of each range, but not of the members. */
    @Test
    void leadersMoveToAnotherPreferredSiteAfterTheLargestIsLost() {
        createCluster(4, false, EQUIDISTANT_SITES);
        preferSite("site0");
        listMachines("site0").forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(15));

        CommandResult result = cluster.waitFor(cluster.call(
                cluster.getMachine(1),
                node -> node.getMetadataService().submit(new MetadataCommand.SetPreferredSite("site1"))));
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(result).isEqualTo(CommandResult.ACCEPTED);
        assertThat(countLeaders(listMachines("site1")))
                .as("leaders in the preferred site")
                .isEqualTo(RANGE_COUNT);
    }

    @Test
    void secondReplicaInThePreferredSiteSucceedsADeadLeader() {
        createCluster(5, true, EQUIDISTANT_SITES);
        preferSite("site0");
        cluster.getMachine(0).crash();

        cluster.runFor(Duration.ofSeconds(30));

        assertThat(countLeaders(List.of(cluster.getMachine(3)))).isEqualTo(RANGE_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void lossAndReturnOfThePreferredSiteFailNoRequestAndMoveNoReplica(boolean isCrashed, boolean hasFiveReplicas) {
        createCluster(8, hasFiveReplicas, EQUIDISTANT_SITES);
        preferSite("site2");
        List<RangePlacement> expectedRanges =
                cluster.getCluster().getLatestMetadata().ranges();
        List<Machine> victims = listMachines("site2");
        SteadyLoad load = new SteadyLoad(cluster);
        victims.forEach(load::disconnectFrom);

        partitionSite("site2");
        cluster.runFor(Duration.ofSeconds(75)); // Longer than the node down timeout.
        if (isCrashed) {
            victims.forEach(Machine::crash);
            victims.forEach(Machine::start);
        }
        cluster.getCluster().getNetwork().healPartitions();
        cluster.waitUntilHealthy();
        victims.forEach(load::connectTo);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(load.finishLoad()).isEmpty();
        assertThat(cluster.getCluster().getLatestMetadata().ranges()).isEqualTo(expectedRanges);
        assertThat(countLeaders(victims)).isEqualTo(RANGE_COUNT);
        cluster.assertConvergence(SteadyLoad.ROW_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void viewsOfAReturningSiteCatchUpWithinIt(boolean isCrashed, boolean hasFiveReplicas) {
        createCluster(6, hasFiveReplicas, EQUIDISTANT_SITES);
        returnSiteWithStalledBaseReplicas(isCrashed);

        areBaseReplicasStalled = false;
        cluster.assertConvergence(200);

        assertFeedsAreLocal();
    }

    @Test
    void viewsOfAReturningSiteTakeRemoteSourcesOnceItsBaseReplicasMakeNoProgress() {
        createCluster(6, false, EQUIDISTANT_SITES);
        returnSiteWithStalledBaseReplicas(false);

        cluster.runFor(Duration.ofMinutes(1));

        assertThat(hasRemoteFeedToReturningSite).isTrue();
    }

    @Test
    void viewsOfAReturningSiteTakeRemoteSourcesOnceARemoteNodeRestarts() {
        createCluster(6, false, EQUIDISTANT_SITES);
        returnSiteWithStalledBaseReplicas(false);

        cluster.getMachine(0).crash();
        cluster.getMachine(0).start();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(hasRemoteFeedToReturningSite).isTrue();
    }

    @Test
    void viewsOfAReturningSiteTakeRemoteSourcesOnceTheyAreTheLastOfARange() {
        createCluster(9, true, EQUIDISTANT_SITES);
        returnSiteWithStalledBaseReplicas(false);

        List<Long> replicaIds =
                cluster.getCluster().getLatestMetadata().ranges().getFirst().getViewReplicas();
        listMachinesOutside("site2").stream()
                .filter(machine -> replicaIds.contains(machine.getDisk().getNodeId()))
                .forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(hasRemoteFeedToReturningSite).isTrue();
    }

    @Test
    void sitesThatReturnTogetherWaitForNoLocalSource() {
        createCluster(6, false, EQUIDISTANT_SITES);
        partitionSite("site1");
        partitionSite("site2");
        cluster.runFor(Duration.ofSeconds(30));

        healPartitionsAndStallBaseReplicas();

        assertThat(hasRemoteFeedToReturningSite).isTrue();
    }

    /** Lets site2 miss 200 writes. It has then been back for 15 s, in which its base replicas have received nothing. */
    private void returnSiteWithStalledBaseReplicas(boolean isCrashed) {
        cluster.runFor(Duration.ofSeconds(15));
        partitionSite("site2");
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(cluster.getMachine(0), 200, 1, 10);
        cluster.runFor(Duration.ofSeconds(30));
        if (isCrashed) {
            listMachines("site2").forEach(Machine::crash);
            listMachines("site2").forEach(Machine::start);
        }
        healPartitionsAndStallBaseReplicas();
        assertThat(hasRemoteFeedToReturningSite).isFalse();
    }

    private void healPartitionsAndStallBaseReplicas() {
        areBaseReplicasStalled = true;
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, message) -> {
            boolean entersSite = !countMessage(senderId, receiverId, channel, message)
                    && findSite(receiverId).equals("site2");
            hasRemoteFeedToReturningSite |= entersSite && channel == Channel.FEED_SUBSCRIBER;
            return entersSite && areBaseReplicasStalled && channel == Channel.RAFT;
        });
        cluster.getCluster().getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(15));
    }

    /** Returns whether the message stays in its site. */
    private boolean countMessage(long senderId, long receiverId, Channel channel, byte[] message) {
        boolean isLocal = findSite(senderId).equals(findSite(receiverId));
        (isLocal ? localBytesByChannel : remoteBytesByChannel).merge(channel, (long) message.length, Long::sum);
        return isLocal;
    }

    private void partitionSite(String site) {
        cluster.getCluster()
                .getNetwork()
                .partition(
                        listMachines(site).stream().map(Machine::getAddress).toList(),
                        listMachinesOutside(site).stream()
                                .map(Machine::getAddress)
                                .toList());
    }

    private List<Machine> listMachinesOutside(String site) {
        return cluster.getMachines().stream()
                .filter(machine -> !findSite(machine.getDisk().getNodeId()).equals(site))
                .toList();
    }

    private void assertFeedsAreLocal() {
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(localBytesByChannel).containsKey(Channel.FEED_SUBSCRIBER);
        assertThat(remoteBytesByChannel).doesNotContainKey(Channel.FEED_SUBSCRIBER);
    }

    private void createCluster(int nodeCount, boolean hasFiveReplicas, SiteLayout sites) {
        var identity = new ClusterIdentity(
                new UUID(0, 1),
                "sites",
                RANGE_COUNT,
                1,
                nodeCount,
                hasFiveReplicas ? ReplicaLayout.FIVE_REPLICAS : ReplicaLayout.THREE_REPLICAS);
        cluster = new ShipmentCluster(1, identity, NodeOptions.DEFAULT, ShipmentCluster.LARGE_LOG_OPTIONS, sites);
        cluster.createView(DRIVER_VIEW);
    }

    private void preferSite(String site) {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0), node -> node.getMetadataService().submit(new SetPreferredSite(site))));
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(countLeaders(listMachines(site))).isEqualTo(RANGE_COUNT);
    }

    /** Returns the sorted latencies of {@link #RANGE_COUNT} sequential requests through each of {@code machines}. */
    private List<Double> measureMillis(
            List<Machine> machines, BiFunction<Machine, Integer, CompletableFuture<?>> sender) {
        List<Double> latencies = new ArrayList<>();
        for (Machine machine : machines) {
            for (int index = 0; index < RANGE_COUNT; index++) {
                long startNanos = cluster.getSimulator().getNowNanos();
                latencies.add(cluster.waitFor(sender.apply(machine, index)
                        .thenApply(_ -> (cluster.getSimulator().getNowNanos() - startNanos) / 1e6)));
            }
        }
        Collections.sort(latencies);
        return latencies;
    }

    private long countLeaders(List<Machine> machines) {
        return machines.stream()
                .map(cluster::getStatus)
                .flatMap(status -> status.replicas().stream().filter(replica -> replica.leaderId() == status.nodeId()))
                .count();
    }

    private List<Machine> listMachines(String site) {
        return cluster.getMachines().stream()
                .filter(machine -> findSite(machine.getDisk().getNodeId()).equals(site))
                .toList();
    }

    private String findSite(long nodeId) {
        Member member = cluster.getCluster().getLatestMetadata().findMember(nodeId);
        return member == null ? "" : member.info().site();
    }
}
