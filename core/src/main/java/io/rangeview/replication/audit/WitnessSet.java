package io.rangeview.replication.audit;

import io.rangeview.storage.log.RaftLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The peers whose record of this disk is about as recent as any peer's. The set is on the disk, so an old copy holds the
 * set of the time at which it was made. A peer outside that set has a record from before the copy, and its vouching
 * says nothing.
 *
 * <p>A peer joins when it echoes the awaited sync count. It leaves when another peer has echoed that count and still
 * sends headers 2 s later. A node that is alone therefore keeps its last witnesses.
 *
 * <p>A witness is <em>lost</em> when another node id appears at its address, or an operator removes it. Its records are gone for good, so nothing
 * waits for it. If this disk is old as well, two copies are lost.
 *
 * <p>After a start the stored set does not change until {@link #allowChanges}. Otherwise an old disk could replace its
 * missing witnesses, and pass after a second restart.
 */
public final class WitnessSet {
    /** In calls of {@link #startRound}, which are 300 ms apart. */
    private static final int MAX_LAG_ROUNDS = 7;

    private static final long NONE = -1;

    private static final class Peer {
        long echoedCount = NONE;
        long lastHeardRound = NONE;
        long awaitedCount = NONE;
        long awaitedSinceRound;
        long addressHash;
        boolean isLost;
        boolean isWitness;
        boolean isStored;
    }

    private final RaftLog raftLog;
    private final NodeValueKeys keys;
    private final List<Long> witnessIdsAtStart;
    private final Map<Long, Peer> peers = new TreeMap<>();
    private long round;
    private boolean areChangesAllowed;

    public WitnessSet(RaftLog raftLog, NodeValueKeys keys) {
        this.raftLog = raftLog;
        this.keys = keys;
        Map<Long, Long> values = raftLog.getNodeValues();
        witnessIdsAtStart = values.entrySet().stream()
                .filter(value -> value.getValue() > 0 && value.getKey() == keys.getWitnessKey(value.getValue()))
                .map(Map.Entry::getValue)
                .toList();
        for (long peerId : witnessIdsAtStart) {
            Peer peer = getPeer(peerId);
            peer.addressHash = values.getOrDefault(keys.getWitnessAddressKey(peerId), 0L);
            peer.isWitness = true;
            peer.isStored = true;
        }
    }

    public List<Long> getWitnessIdsAtStart() {
        return witnessIdsAtStart;
    }

    /** Returns whether this node and the vouching witnesses are a majority of this node and all witnesses at start. */
    public boolean hasMajority(LongPredicate hasVouched) {
        int nodeCount = 1;
        int vouchingCount = 1;
        for (long peerId : witnessIdsAtStart) {
            if (hasVouched.test(peerId)) {
                vouchingCount++;
                nodeCount++;
            } else if (!getPeer(peerId).isLost) {
                nodeCount++;
            }
        }
        return 2 * vouchingCount > nodeCount;
    }

    public boolean areChangesAllowed() {
        return areChangesAllowed;
    }

    /** Declares that no group depends on the witnesses at start any longer. */
    public void allowChanges() {
        areChangesAllowed = true;
    }

    public void markLost(long peerId) {
        if (witnessIdsAtStart.contains(peerId)) {
            getPeer(peerId).isLost = true;
        }
    }

    /** Records where the peer listens, which replaces any other peer at that address. */
    void handleAddress(long peerId, long addressHash) {
        Peer peer = getPeer(peerId);
        if (peer.addressHash != addressHash || peer.lastHeardRound == NONE) {
            peer.addressHash = addressHash;
            peers.values().forEach(other -> other.isLost |= other.addressHash == addressHash);
        }
        peer.isLost = false;
    }

    /** Records that the peer has seen {@code syncCount} of the current start. */
    void handleEcho(long peerId, long syncCount) {
        Peer peer = getPeer(peerId);
        peer.lastHeardRound = round;
        peer.echoedCount = Math.max(peer.echoedCount, syncCount);
        if (peer.echoedCount >= peer.awaitedCount) {
            peer.awaitedCount = NONE;
            peer.isWitness = true;
        }
    }

    /** Returns whether a whole round has passed without the peer's echo, so that it must be asked for one. */
    boolean isEchoOverdue(long peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.awaitedCount != NONE && round > peer.awaitedSinceRound;
    }

    /** Awaits {@code reportedSyncCount} from the peers that are behind, and returns whether it wrote to the log. */
    public boolean startRound(long reportedSyncCount) {
        round++;
        boolean hasWritten = false;
        for (Map.Entry<Long, Peer> entry : peers.entrySet()) {
            Peer peer = entry.getValue();
            if (peer.awaitedCount == NONE && peer.echoedCount < reportedSyncCount) {
                peer.awaitedCount = reportedSyncCount;
                peer.awaitedSinceRound = round;
            }
            peer.isWitness = peer.isWitness && !isOutdated(peer);
            if (areChangesAllowed && peer.isWitness != peer.isStored) {
                storePeer(entry.getKey(), peer);
                hasWritten = true;
            }
        }
        return hasWritten;
    }

    private boolean isOutdated(Peer peer) {
        long deadlineRound = peer.awaitedSinceRound + MAX_LAG_ROUNDS;
        return peer.awaitedCount != NONE
                && round >= deadlineRound
                && peers.values().stream()
                        .anyMatch(other ->
                                other.echoedCount >= peer.awaitedCount && other.lastHeardRound >= deadlineRound);
    }

    private void storePeer(long peerId, Peer peer) {
        if (peer.isWitness) {
            raftLog.saveNodeValue(keys.getWitnessAddressKey(peerId), peer.addressHash);
            raftLog.saveNodeValue(keys.getWitnessKey(peerId), peerId);
        } else {
            raftLog.removeNodeValue(keys.getWitnessKey(peerId));
            raftLog.removeNodeValue(keys.getWitnessAddressKey(peerId));
        }
        peer.isStored = peer.isWitness;
    }

    private Peer getPeer(long peerId) {
        return peers.computeIfAbsent(peerId, _ -> new Peer());
    }
}
