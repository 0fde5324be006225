package io.rangeview.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One seeded run in which voters are excluded, a counted voter fails, and the excluded ones return. Random faults interrupt each of those
 * steps. A run has either old disks, one at a time, or excused voters, because both together are two lost disks.
 */
final class FenceScenario {
    private static final int NODE_COUNT = 6;
    private static final int ROUND_COUNT = 6;
    private static final int EXCLUSION_MILLIS = 4500;

    private final SimulatedGroup group;
    private final SplittableRandom random;
    private final boolean hasOldDisks;
    private final Map<Long, DiskImage> diskCopies = new HashMap<>();
    private SimulatedReplica restoredReplica;
    private long membershipVersion;

    FenceScenario(long seed) {
        random = new SplittableRandom(seed).split();
        hasOldDisks = random.nextBoolean();
        int voterCount = random.nextBoolean() ? 3 : 5;
        List<Long> witnessIds = voterCount == 5 && random.nextBoolean() ? List.of(4L, 5L) : List.of();
        group = new SimulatedGroup(seed, voterCount, NODE_COUNT, witnessIds, RaftOptions.DEFAULT);
        group.isFencingEnabled = true;
        group.knowsConnections = true;
    }

    SimulatedGroup getGroup() {
        return group;
    }

    void injectFaults() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            group.maxSyncMillis = random.nextBoolean() ? 3 : random.nextInt(1, 200);
            group.maxDelayMillis = random.nextBoolean() ? 3 : random.nextInt(1, 60);
            runRequests(2000);
            List<SimulatedReplica> voters = shuffleVoters();
            List<SimulatedReplica> absentVoters = voters.subList(0, voters.size() / 2);
            if (random.nextBoolean()) {
                absentVoters.forEach(voter -> voter.handleInput(RaftNode::requestExclusion));
                runRequests(random.nextInt(1000));
            }
            absentVoters.forEach(this::crashIfRunning);
            runRequests(random.nextInt(4) == 0 ? random.nextInt(EXCLUSION_MILLIS) : EXCLUSION_MILLIS);
            SimulatedReplica leader = group.findLeader();
            failVoter(leader != null && random.nextBoolean() ? leader : voters.getLast(), voters);
            runRequests(random.nextInt(500));
            absentVoters.forEach(this::startIfStopped);
            for (int step = random.nextInt(1, 5); step > 0; step--) {
                runRequests(random.nextInt(3000));
                injectFault(voters.get(random.nextInt(voters.size())));
            }
            runRequests(random.nextInt(3000));
            endFaults();
        }
    }

    private void failVoter(SimulatedReplica failed, List<SimulatedReplica> voters) {
        switch (random.nextInt(4)) {
            case 0, 1 -> crashIfRunning(failed);
            case 2 -> group.isolateNode(failed.id);
            default ->
                voters.stream().filter(SimulatedReplica::isRunning).forEach(other -> {
                    group.blockLink(failed.id, other.id);
                    group.blockLink(other.id, failed.id);
                });
        }
        if (random.nextInt(3) == 0) {
            group.pausedNodeIds.add(failed.id);
        }
    }

    private void injectFault(SimulatedReplica replica) {
        switch (random.nextInt(10)) {
            case 0 -> crashIfRunning(replica);
            case 1 -> group.replicas.forEach(this::startIfStopped);
            case 2 -> group.healNetwork();
            case 3 -> group.isolateNode(replica.id);
            case 4 -> {
                group.healNetwork();
                group.replicas.forEach(this::startIfStopped);
                group.isolateNode(replica.id);
            }
            case 5 -> moveVoter(replica);
            case 6 -> group.faultProbability = random.nextDouble(0.2);
            default -> {
                restoreOrExcuse(replica);
                if (random.nextBoolean()) {
                    group.replicas.forEach(this::startIfStopped);
                }
            }
        }
    }

    private void restoreOrExcuse(SimulatedReplica replica) {
        if (!hasOldDisks) {
            group.lostNodeIds.add(replica.id);
            group.healNetwork();
            group.replicas.forEach(this::startIfStopped);
            group.isolateNode(replica.id);
            runRequests(3000);
            group.healNetwork();
            group.blockLink(1 + random.nextInt(NODE_COUNT), replica.id);
        } else if (restoredReplica == null && diskCopies.containsKey(replica.id)) {
            crashIfRunning(replica);
            replica.replaceDisk(diskCopies.get(replica.id));
            replica.start();
            restoredReplica = replica;
        }
    }

    /** Replaces {@code source} with a node that is no voter, and has a state machine if {@code source} has. */
    private void moveVoter(SimulatedReplica source) {
        SimulatedReplica leader = group.findLeader();
        if (leader == null) {
            return;
        }
        List<Long> voters = new ArrayList<>(leader.getNode().getMembership().voters());
        group.replicas.stream()
                .filter(other -> !voters.contains(other.id) && other.isWitness() == source.isWitness())
                .findFirst()
                .ifPresent(other -> voters.replaceAll(nodeId -> nodeId == source.id ? other.id : nodeId));
        Membership target = Membership.ofVoters(++membershipVersion, voters).withWitnesses(group.witnessIds);
        leader.handleInput(node -> node.changeMembership(target));
    }

    private void endFaults() {
        group.healNetwork();
        group.lostNodeIds.clear();
        group.pausedNodeIds.clear();
        group.faultProbability = 0;
        group.replicas.forEach(this::startIfStopped);
    }

    private void runRequests(int durationMillis) {
        long endMillis = group.getNowMillis() + durationMillis;
        while (group.getNowMillis() < endMillis) {
            for (SimulatedReplica replica : group.replicas) {
                group.proposeCommands(replica, random.nextInt(3));
                replica.startRead();
                replica.startFencedRead();
            }
            SimulatedReplica replica = group.replicas.get(random.nextInt(NODE_COUNT));
            switch (random.nextInt(400)) {
                case 0, 1, 2, 3, 4, 5 -> diskCopies.put(replica.id, replica.copyDisk());
                case 6 -> moveVoter(replica);
                case 7, 8 -> replica.handleInput(_ -> replica.compactLog(50));
                default -> {}
            }
            if (restoredReplica != null
                    && restoredReplica.isRunning()
                    && restoredReplica.getNode().isVerified()) {
                restoredReplica = null;
            }
            group.runFor(random.nextInt(1, 60));
        }
    }

    private List<SimulatedReplica> shuffleVoters() {
        List<SimulatedReplica> voters =
                new ArrayList<>(group.checker.getCommittedPosition().membership().voters().stream()
                        .map(group::getReplica)
                        .toList());
        Collections.shuffle(voters, random);
        return voters;
    }

    private void crashIfRunning(SimulatedReplica replica) {
        if (replica.isRunning()) {
            replica.crash();
        }
    }

    private void startIfStopped(SimulatedReplica replica) {
        if (!replica.isRunning()) {
            replica.start();
        }
    }
}
