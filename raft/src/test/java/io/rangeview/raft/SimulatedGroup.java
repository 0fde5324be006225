package io.rangeview.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The replicas of one group, with ids from 1, on a virtual clock and a faulty network. A seed determines a run. */
final class SimulatedGroup {
    static final int TICK_MILLIS = 50;

    /** Decides whether a message is delivered. */
    @FunctionalInterface
    interface MessageFilter {
        boolean isDelivered(long senderId, long recipientId, Message message);
    }

    private record Event(long timeMillis, long sequence, Runnable task) {}

    private record HeldMessage(long senderId, long recipientId, Message message) {}

    private record Link(long senderId, long recipientId) {}

    final SplittableRandom random;
    final RaftOptions options;
    final SafetyChecker checker;
    final List<Long> witnessIds;
    final List<SimulatedReplica> replicas = new ArrayList<>();

    /** The nodes whose disks every replica takes as lost. */
    final Set<Long> lostNodeIds = new HashSet<>();

    final Set<Long> stalledNodeIds = new HashSet<>();

    /** The nodes that get no ticks, so that none of their timeouts expires. */
    final Set<Long> pausedNodeIds = new HashSet<>();

    /** The nodes whose return every leader expects. */
    final Set<Long> returningNodeIds = new HashSet<>();

    /** Whether a replica that restarts on its own disk can prove that, and replicas know their connections. */
    boolean areProofsEnabled;

    boolean areSnapshotsDelayed;
    boolean knowsConnections;
    boolean isFencingEnabled;

    /** The probability of each of loss, duplication and a long delay. */
    double faultProbability;

    /** The node that every leader takes as more distant than the others, or 0. It delays no message. */
    long distantNodeId;

    /** The timeout of a leader that defers both witnesses, or 0 if it defers only one. */
    int hedgeMillis;

    int minDelayMillis = 1;
    int maxDelayMillis = 1;
    int minSyncMillis = 1;
    int maxSyncMillis = 1;
    MessageFilter filter = (_, _, _) -> true;

    /** Selects the messages that stay in the network until {@link #releaseMessages}, whatever {@link #filter} says. */
    MessageFilter holdFilter = (_, _, _) -> false;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    private final Set<Link> blockedLinks = new HashSet<>();
    private final List<HeldMessage> heldMessages = new ArrayList<>();
    private long nowMillis;
    private long eventCount;
    private long commandCount;

    /** Starts {@code nodeCount} replicas, of which the first {@code voterCount} found the group. */
    SimulatedGroup(long seed, int voterCount, int nodeCount, RaftOptions options) {
        this(seed, voterCount, nodeCount, List.of(), options);
    }

    /** Those of {@code witnessIds} have no state machine, in whichever membership. */
    SimulatedGroup(long seed, int voterCount, int nodeCount, List<Long> witnessIds, RaftOptions options) {
        this.witnessIds = witnessIds;
        this.options = options;
        random = new SplittableRandom(seed);
        Membership founders = Membership.ofVoters(
                        0, LongStream.rangeClosed(1, voterCount).boxed().toList())
                .withWitnesses(witnessIds);
        checker = new SafetyChecker(founders);
        for (long nodeId = 1; nodeId <= nodeCount; nodeId++) {
            AppliedPosition position =
                    nodeId <= voterCount ? new AppliedPosition(0, 0, founders) : AppliedPosition.EMPTY;
            SimulatedReplica replica = new SimulatedReplica(this, nodeId, position);
            replicas.add(replica);
            replica.start();
            schedule(random.nextInt(TICK_MILLIS), () -> tickRepeatedly(replica, 1));
        }
    }

    long getNowMillis() {
        return nowMillis;
    }

    SimulatedReplica getReplica(long nodeId) {
        return replicas.get((int) nodeId - 1);
    }

    RaftNode getNode(long nodeId) {
        return getReplica(nodeId).getNode();
    }

    /** Returns the running leader with the highest term, or null. */
    SimulatedReplica findLeader() {
        return replicas.stream()
                .filter(replica -> replica.isRunning() && replica.getNode().isLeader())
                .max(Comparator.comparingLong(replica -> replica.getNode().getTerm()))
                .orElse(null);
    }

    /** Returns the state of a random running replica that has applied {@code minIndex}, or null. */
    AppliedPosition findSnapshot(long minIndex) {
        List<AppliedPosition> snapshots = replicas.stream()
                .filter(replica -> replica.isRunning()
                        && !replica.isWitness()
                        && replica.getApplied().index() >= minIndex)
                .map(SimulatedReplica::getApplied)
                .toList();
        return snapshots.isEmpty() ? null : snapshots.get(random.nextInt(snapshots.size()));
    }

    /** Fails unless two full replicas have, at some time, synced the committed entry at {@code index}, and with {@code needsSnapshot} all earlier ones too. */
    void checkRedundancy(String action, long index, boolean needsSnapshot) {
        long syncCount = replicas.stream()
                .filter(replica -> !replica.isWitness() && replica.hasSynced(index))
                .filter(replica -> !needsSnapshot || !replica.lacksSnapshot())
                .count();
        if (index > 0 && syncCount < 2) {
            throw new AssertionError("redundancy: index " + index + " was " + action + " after " + syncCount
                    + " syncs of full replicas");
        }
    }

    /** Proposes {@code count} unique commands at the replica, if it leads. */
    void proposeCommands(SimulatedReplica replica, int count) {
        for (int index = 0; index < count; index++) {
            byte[] command =
                    ByteBuffer.allocate(Long.BYTES).putLong(++commandCount).array();
            replica.handleInput(node -> node.proposeCommand(command));
        }
    }

    /** Proposes commands at every leader for {@code durationMillis}, and returns whether the commit index grew. */
    boolean tryCommit(int durationMillis) {
        long initialIndex = checker.getHighestCommitIndex();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            replicas.forEach(replica -> proposeCommands(replica, 1));
            runFor(100);
        }
        return checker.getHighestCommitIndex() > initialIndex;
    }

    void restartNodes(long... nodeIds) {
        for (long nodeId : nodeIds) {
            getReplica(nodeId).crash();
            getReplica(nodeId).start();
        }
    }

    void restartWithDisk(long nodeId, DiskImage image) {
        getReplica(nodeId).crash();
        getReplica(nodeId).replaceDisk(image);
        getReplica(nodeId).start();
    }

    boolean hasHeldMessages() {
        return !heldMessages.isEmpty();
    }

    /** Delivers the held messages that {@code selector} accepts. */
    void releaseMessages(MessageFilter selector) {
        List<HeldMessage> messages = List.copyOf(heldMessages);
        heldMessages.clear();
        for (HeldMessage held : messages) {
            if (selector.isDelivered(held.senderId(), held.recipientId(), held.message())) {
                getReplica(held.recipientId()).handleInput(node -> node.handleMessage(held.senderId(), held.message()));
            } else {
                heldMessages.add(held);
            }
        }
    }

    void blockLink(long senderId, long recipientId) {
        blockedLinks.add(new Link(senderId, recipientId));
    }

    boolean isConnected(long firstId, long secondId) {
        return getReplica(secondId).isRunning()
                && !blockedLinks.contains(new Link(firstId, secondId))
                && !blockedLinks.contains(new Link(secondId, firstId));
    }

    void isolateNode(long nodeId) {
        for (SimulatedReplica other : replicas) {
            blockLink(nodeId, other.id);
            blockLink(other.id, nodeId);
        }
    }

    /** Replaces {@link #filter} with one that delivers only the messages among {@code nodeIds}. */
    void connectOnly(Long... nodeIds) {
        Set<Long> connectedIds = Set.of(nodeIds);
        filter = (senderId, recipientId, _) -> connectedIds.contains(senderId) && connectedIds.contains(recipientId);
    }

    void healNetwork() {
        blockedLinks.clear();
    }

    /** Tells every replica that its connection to the node has closed. */
    void reportDisconnection(long nodeId) {
        for (SimulatedReplica other : replicas) {
            schedule(drawDelayMillis(), () -> other.handleInput(node -> node.handleDisconnection(nodeId)));
        }
    }

    void sendMessage(long senderId, long recipientId, Message message) {
        if (holdFilter.isDelivered(senderId, recipientId, message)) {
            heldMessages.add(new HeldMessage(senderId, recipientId, message));
            return;
        }
        if (blockedLinks.contains(new Link(senderId, recipientId))
                || !filter.isDelivered(senderId, recipientId, message)
                || drawFault()) {
            return;
        }
        for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
            schedule(
                    drawFault() ? random.nextInt(3000) : drawDelayMillis(),
                    () -> getReplica(recipientId).handleInput(node -> node.handleMessage(senderId, message)));
        }
    }

    int drawSyncMillis() {
        return random.nextInt(minSyncMillis, maxSyncMillis + 1);
    }

    void schedule(long delayMillis, Runnable task) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, task));
    }

    void runFor(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        while (events.element().timeMillis() <= endMillis) {
            Event event = events.remove();
            nowMillis = event.timeMillis();
            event.task().run();
        }
        nowMillis = endMillis;
    }

    /** Runs until {@code condition} holds and returns the virtual time that took. */
    long runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
        long startMillis = nowMillis;
        while (!condition.getAsBoolean()) {
            if (nowMillis - startMillis >= timeoutMillis) {
                throw new AssertionError(
                        "liveness: expected " + description + " within " + timeoutMillis + " ms" + describeReplicas());
            }
            runFor(1);
        }
        return nowMillis - startMillis;
    }

    private String describeReplicas() {
        return replicas.stream()
                .filter(SimulatedReplica::isRunning)
                .map(replica -> "%n  node %d: leader %d, log (%d, %d], commit %d, verified %s, %s, %s"
                        .formatted(
                                replica.id,
                                replica.getNode().getLeaderId(),
                                replica.getNode().getBaseIndex(),
                                replica.getNode().getDurableIndex(),
                                replica.getNode().getCommitIndex(),
                                replica.getNode().isVerified(),
                                replica.copyDisk().hardState,
                                replica.getNode().getMembership()))
                .collect(Collectors.joining());
    }

    private int drawDelayMillis() {
        return random.nextInt(minDelayMillis, maxDelayMillis + 1);
    }

    private boolean drawFault() {
        return faultProbability > 0 && random.nextDouble() < faultProbability;
    }

    private void tickRepeatedly(SimulatedReplica replica, long tickNumber) {
        if (!pausedNodeIds.contains(replica.id)) {
            replica.handleTick(tickNumber);
        }
        schedule(TICK_MILLIS, () -> tickRepeatedly(replica, tickNumber + 1));
    }
}
