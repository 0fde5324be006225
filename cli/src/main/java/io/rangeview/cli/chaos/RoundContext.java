package io.rangeview.cli.chaos;

import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What the steps of one round share.
 *
 * @param victim the node that a single-node fault hits
 * @param restoredNode the node whose disk {@link Activity#RESTORE} empties
 */
record RoundContext(
        Round round,
        ChaosCluster cluster,
        Workload workload,
        Timeline timeline,
        ViewAbsences viewAbsences,
        SplittableRandom random,
        LocalNode victim,
        LocalNode restoredNode) {
    static final String KEYSPACE = "nilo";

    /** From here on, each rack has two nodes and the metadata group tolerates the loss of both. */
    private static final int MIN_NODES_FOR_TWO_LOST_DISKS = 6;

    /** Selects the nodes such that no range, and no metadata majority, loses two copies in one round. */
    static RoundContext createContext(
            Round round, ChaosCluster cluster, Workload workload, Timeline timeline, ViewAbsences viewAbsences) {
        var random = new SplittableRandom(round.seed());
        List<LocalNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        LocalNode restoredNode = nodes.getFirst();
        LocalNode victim = nodes.getLast();
        if (round.activity() == Activity.RESTORE && round.fault().destroysCopy()) {
            List<LocalNode> candidates = nodes.size() >= MIN_NODES_FOR_TWO_LOST_DISKS
                    ? cluster.listRackNodes(restoredNode)
                    : List.of(restoredNode);
            victim = candidates.get(random.nextInt(candidates.size()));
        }
        return new RoundContext(round, cluster, workload, timeline, viewAbsences, random, victim, restoredNode);
    }

    String getVictimName() {
        return "node" + victim.number();
    }

    /** Returns every node but the victim, in random order. */
    List<LocalNode> listOtherNodes() {
        List<LocalNode> nodes = new ArrayList<>(cluster.getNodes());
        nodes.remove(victim);
        Collections.shuffle(nodes, random);
        return nodes;
    }

    void sleepBetween(int minSeconds, int maxSeconds) throws InterruptedException {
        Thread.sleep(random.nextLong(minSeconds * 1_000L, maxSeconds * 1_000L));
    }

    void killNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        cluster.killNodes(nodes);
        timeline.recordEvent("SIGKILL: " + ChaosCluster.formatNodes(nodes));
    }

    void startNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        timeline.recordEvent("start: " + ChaosCluster.formatNodes(nodes));
        cluster.startNodes(nodes);
    }
}
