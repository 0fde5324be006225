package io.rangeview.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** One seeded run: writes and reads under random faults, then healing and a check that every member makes progress. */
final class FaultScenario {
    private static final int NODE_COUNT = 6;
    private static final int STEP_COUNT = 1500;
    private static final int LIVENESS_TIMEOUT_MILLIS = 60_000;

    /** Whether the scenario restores old copies of disks, and what the replicas know about it. */
    enum OldDisks {
        NONE,
        /** One replica at a time has lost data, and only the protocol verifies it. */
        UNVERIFIED,
        /** Every replica is declared verified at its start, which is unsafe. */
        TRUSTED
    }

    private final SimulatedGroup group;
    private final SplittableRandom random;
    private final OldDisks oldDisks;
    private final boolean hasWitnesses;
    private final int maxStepMillis;
    private final Map<Long, DiskImage> diskCopies = new HashMap<>();
    private final Set<Long> discardedNodes = new HashSet<>();
    private SimulatedReplica damagedReplica;
    private long membershipVersion;
    private SplittableRandom stallRandom;

    FaultScenario(long seed, OldDisks oldDisks) {
        this(seed, oldDisks, List.of());
    }

    /** With {@code witnessIds}, five nodes found the group, and every membership has two full voters. */
    FaultScenario(long seed, OldDisks oldDisks, List<Long> witnessIds) {
        this.oldDisks = oldDisks;
        hasWitnesses = !witnessIds.isEmpty();
        random = new SplittableRandom(seed).split();
        RaftOptions options = random.nextBoolean()
                ? RaftOptions.DEFAULT
                : RaftOptions.DEFAULT.withLimits(random.nextInt(1, 300), 1000, random.nextInt(2, 20), 500);
        int voterCount = witnessIds.isEmpty() ? random.nextInt(getMinVoterCount(), 6) : 5;
        group = new SimulatedGroup(seed, voterCount, NODE_COUNT, witnessIds, options);
        // Long steps let faults outlast the timeout after which a voter is excluded.
        maxStepMillis = random.nextBoolean() ? 40 : 200;
    }

    SimulatedGroup getGroup() {
        return group;
    }

    /** Reports random disks as stalled, whatever their syncs take. */
    FaultScenario enableStallReports(long seed) {
        stallRandom = new SplittableRandom(seed);
        return this;
    }

    /** Lets two of three restarts prove their disks, and has leaders expect the return of random nodes. */
    FaultScenario enableDiskProofs() {
        group.areProofsEnabled = true;
        return this;
    }

    /** Lets leaders defer both witnesses. It needs {@link #enableDiskProofs}, without which they know no connections. */
    FaultScenario enableHedging(int timeoutMillis) {
        group.hedgeMillis = timeoutMillis;
        return this;
    }

    FaultScenario enableFencing() {
        group.isFencingEnabled = true;
        return this;
    }

    void injectFaults() {
        int faultInterval = random.nextInt(3, 30);
        for (int step = 0; step < STEP_COUNT; step++) {
            group.proposeCommands(pickReplica(), random.nextInt(6));
            pickReplica().startRead();
            group.replicas.forEach(SimulatedReplica::startFencedRead);
            if (random.nextInt(faultInterval) == 0) {
                injectFault();
                redrawStallReports();
            }
            forgetRecoveredReplica();
            group.runFor(random.nextInt(maxStepMillis));
        }
    }

    /** Ends all faults. Replicas that are ineligible for leadership stay so. */
    void heal() {
        group.healNetwork();
        group.stalledNodeIds.clear();
        group.faultProbability = 0;
        group.maxDelayMillis = 5;
        group.maxSyncMillis = 5;
        group.replicas.forEach(this::startIfStopped);
        group.runFor(3000);
    }

    void checkLiveness() {
        long healedIndex = group.checker.getHighestCommitIndex();
        group.runUntil("a new commit on all members", LIVENESS_TIMEOUT_MILLIS, () -> {
            if (group.getNowMillis() % 100 == 0) {
                group.replicas.forEach(replica -> group.proposeCommands(replica, 1));
            }
            return listMembers().stream().allMatch(member -> member.getApplied().index() > healedIndex)
                    && !group.checker.getCommittedPosition().membership().isJoint();
        });
        group.runFor(3000);
        for (SimulatedReplica member : listMembers()) {
            int readCount = member.getCompletedReadCount();
            member.startRead();
            group.runUntil(
                    "a read on verified node " + member.id,
                    LIVENESS_TIMEOUT_MILLIS,
                    () -> member.getCompletedReadCount() > readCount
                            && member.getNode().isVerified());
        }
    }

    private void injectFault() {
        SimulatedReplica leader = group.findLeader();
        SimulatedReplica replica = leader != null && random.nextInt(3) == 0 ? leader : pickReplica();
        switch (random.nextInt(23)) {
            case 0, 1 -> crashIfRunning(replica);
            case 2, 3 -> group.replicas.forEach(this::startIfStopped);
            case 4 -> restartAll();
            case 5, 6 -> group.isolateNode(replica.id);
            case 7 -> group.blockLink(replica.id, pickReplica().id);
            case 8, 9, 10 -> group.healNetwork();
            case 11 -> changeConditions();
            case 12 -> group.reportDisconnection(replica.id);
            case 13 -> replica.setEligible(random.nextInt(3) > 0);
            case 14 -> group.replicas.forEach(other -> other.handleInput(node -> node.transferLeadership(replica.id)));
            case 15, 16 -> group.replicas.forEach(this::changeMembership);
            case 17 ->
                group.replicas.stream()
                        .filter(SimulatedReplica::isRunning)
                        .forEach(running -> running.compactLog(random.nextInt(20)));
            case 18 -> discardIfRemoved(replica);
            case 19 -> diskCopies.put(replica.id, replica.copyDisk());
            case 20 -> reportLostDisk(replica);
            default -> restartWithOldDisk(replica);
        }
    }

    private void redrawStallReports() {
        group.stalledNodeIds.clear();
        for (SimulatedReplica replica : group.replicas) {
            if (stallRandom != null && stallRandom.nextBoolean()) {
                group.stalledNodeIds.add(replica.id);
            }
        }
    }

    private void changeConditions() {
        group.faultProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        group.maxDelayMillis = random.nextBoolean() ? 3 : random.nextInt(1, 150);
        group.maxSyncMillis = random.nextBoolean() ? 3 : random.nextInt(1, 400);
    }

    /** Picks a random target. As in production, a replica that discarded its log is promoted only when caught up. */
    private void changeMembership(SimulatedReplica proposer) {
        if (!proposer.isRunning() || !proposer.getNode().isLeader()) {
            return;
        }
        List<Long> voters = new ArrayList<>();
        List<Long> learners = new ArrayList<>();
        for (SimulatedReplica replica : group.replicas) {
            if (replica.isRunning()
                    && replica.getNode().isVerified()
                    && !replica.copyDisk().hardState.isLogDiscarded()) {
                discardedNodes.remove(replica.id);
            }
            int choice = random.nextInt(4);
            if (choice < 2 && !discardedNodes.contains(replica.id)) {
                voters.add(replica.id);
            } else if (choice < 3) {
                learners.add(replica.id);
            }
        }
        if (voters.stream().filter(nodeId -> !group.witnessIds.contains(nodeId)).count() >= getMinVoterCount()) {
            Membership target =
                    new Membership(++membershipVersion, voters, List.of(), learners).withWitnesses(group.witnessIds);
            proposer.handleInput(node -> node.changeMembership(target));
        }
    }

    private void discardIfRemoved(SimulatedReplica replica) {
        // The checker does not know a membership that the leader has not written yet.
        SimulatedReplica leader = group.findLeader();
        boolean isBeingAdded =
                leader != null && leader.getNode().getMembership().isMember(replica.id);
        if (!isBeingAdded && !group.checker.mayBeMember(replica.id)) {
            crashIfRunning(replica);
            replica.discardLog();
            diskCopies.remove(replica.id);
            discardedNodes.add(replica.id);
            startIfStopped(replica);
        }
    }

    private void restartWithOldDisk(SimulatedReplica replica) {
        crashIfRunning(replica);
        DiskImage copy = diskCopies.get(replica.id);
        boolean isAllowed = oldDisks == OldDisks.TRUSTED || (oldDisks == OldDisks.UNVERIFIED && damagedReplica == null);
        // A discarded log cannot be told from an old one here; in production it belongs to a node that is no member.
        if (copy != null && isAllowed && !copy.hardState.isLogDiscarded()) {
            replica.replaceDisk(copy);
            damagedReplica = replica;
        }
        startIfStopped(replica);
    }

    private void forgetRecoveredReplica() {
        if (damagedReplica != null
                && damagedReplica.isRunning()
                && damagedReplica.getNode().isVerified()) {
            damagedReplica = null;
        }
    }

    /** Without old disks, even a wrong report of a lost disk is safe, because every quorum is a majority. */
    private void reportLostDisk(SimulatedReplica replica) {
        group.lostNodeIds.clear();
        if (oldDisks == OldDisks.NONE) {
            group.lostNodeIds.add(replica.id);
        }
    }

    private void restartAll() {
        group.replicas.forEach(this::crashIfRunning);
        group.replicas.forEach(this::startIfStopped);
    }

    private void crashIfRunning(SimulatedReplica replica) {
        if (replica.isRunning()) {
            replica.crash();
            if (group.areProofsEnabled && random.nextInt(3) == 0) {
                replica.eraseDiskProof();
                group.returningNodeIds.clear();
                group.returningNodeIds.add(pickReplica().id);
            }
            if (random.nextBoolean()) {
                group.reportDisconnection(replica.id);
            }
        }
    }

    private void startIfStopped(SimulatedReplica replica) {
        if (!replica.isRunning()) {
            replica.start();
            if (oldDisks == OldDisks.TRUSTED) {
                replica.handleInput(RaftNode::markVerified);
            }
        }
    }

    /** A sole voter that loses data has lost the only copy. */
    private int getMinVoterCount() {
        return oldDisks == OldDisks.NONE && !hasWitnesses ? 1 : 2;
    }

    private List<SimulatedReplica> listMembers() {
        return group.checker.getCommittedPosition().membership().listMembers().stream()
                .map(group::getReplica)
                .toList();
    }

    private SimulatedReplica pickReplica() {
        return group.replicas.get(random.nextInt(NODE_COUNT));
    }
}
