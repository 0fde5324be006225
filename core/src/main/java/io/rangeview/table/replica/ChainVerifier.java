package io.rangeview.table.replica;

import io.rangeview.raft.Membership;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one replica's delta chain with those of the range's voters, so that a replica which silently skipped or
 * misapplied an entry is found within about a second.
 *
 * <p>Invariant: the chain at {@code verifiedIndex} has matched another voter's, or this replica is the only voter. A
 * mismatch alone changes nothing, as either side may be wrong. Each side then sends its last verified chain, and a
 * replica that contradicts such a chain is in the minority.
 */
public final class ChainVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChainVerifier.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final BaseReplica replica;
    private final ReplicaObserver observer;
    private final IndexWaiters waiters = new IndexWaiters();
    private final FollowerLag followerLag = new FollowerLag();
    private final long openingIndex;
    private long verifiedIndex;
    private long verifiedChain;
    private long checkedIndex;
    private long lastCheckNanos;
    private long mismatchIndex;

    ChainVerifier(ShardRuntime runtime, Transport transport, BaseReplica replica, ReplicaObserver observer) {
        this.runtime = runtime;
        this.transport = transport;
        this.replica = replica;
        this.observer = observer;
        this.openingIndex = replica.getAppliedIndex();
        this.lastCheckNanos = runtime.getNowNanos() - CHECK_INTERVAL_NANOS;
    }

    /** Waits until the replica has applied {@code index} and its chain has matched at that index or later. */
    public void awaitVerified(long index, IndexWaiters.Callback callback) {
        if (replica.isClosed() || index <= verifiedIndex) {
            callback.handleResult(!replica.isClosed());
        } else {
            waiters.addWaiter(index, runtime.getNowNanos(), callback);
            startCheckIfAwaited();
        }
    }

    /** Returns whether a voter has contradicted this replica and no other voter has confirmed it since. */
    boolean hasUnresolvedMismatch() {
        return mismatchIndex > verifiedIndex;
    }

    /** Returns whether a voter has confirmed all that the replica had applied before it opened; a restart forgets mismatches. */
    boolean wasVerifiedSinceOpening() {
        return verifiedIndex >= openingIndex;
    }

    /** Returns how far the fastest other voter is behind this replica. */
    long getFollowerLagNanos() {
        return followerLag.getLagNanos(runtime.getNowNanos());
    }

    /** Tells the voters the chain after a batch with view deltas. They do the same, so no reply is needed. */
    void announceChain() {
        reportToVoters(ChainReport.Kind.ANNOUNCEMENT);
    }

    void startCheckIfAwaited() {
        if (checkedIndex <= verifiedIndex && waiters.getLowestIndex() <= replica.getAppliedIndex()) {
            startCheck();
        }
    }

    void handleTick() {
        long nowNanos = runtime.getNowNanos();
        waiters.failExpired(nowNanos);
        if (replica.getAppliedIndex() > verifiedIndex && nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
            startCheck();
        }
    }

    void handleReport(long senderId, ChainReport report) {
        if (report.kind() == ChainReport.Kind.ANNOUNCEMENT && report.index() <= verifiedIndex) {
            return;
        }
        replica.awaitApplied(report.index(), isApplied -> {
            if (isApplied) {
                replica.findChain(report.index(), chain -> {
                    if (chain != null) {
                        compareChains(senderId, report, chain);
                    }
                });
            }
        });
    }

    void broadcastPin(long index) {
        for (long nodeId : replica.getRaftGroup().getMembership().listMembers()) {
            sendReport(nodeId, ChainReport.Kind.PIN, index, 0);
        }
    }

    void close() {
        waiters.failAll();
    }

    private void startCheck() {
        checkedIndex = replica.getAppliedIndex();
        lastCheckNanos = runtime.getNowNanos();
        reportToVoters(ChainReport.Kind.CHECK);
    }

    private void reportToVoters(ChainReport.Kind kind) {
        if (replica.isClosed()) {
            return;
        }
        if (replica.getAppliedIndex() > verifiedIndex) {
            followerLag.recordReport(replica.getAppliedIndex(), runtime.getNowNanos());
        }
        Membership membership = replica.getRaftGroup().getMembership();
        if (isOnlyVoter(membership)) {
            markVerified(replica.getAppliedIndex(), replica.getAppliedChain());
        }
        for (long nodeId : membership.isJoint() ? membership.listMembers() : membership.voters()) {
            if (kind != ChainReport.Kind.ANNOUNCEMENT) {
                sendReport(nodeId, kind, replica.getAppliedIndex(), replica.getAppliedChain());
            } else if (nodeId != runtime.nodeId()) {
                // Only view deltas wait for it. A read that needs a confirmation starts a check.
                var report = new ChainReport(
                        kind,
                        replica.getRange(),
                        replica.getEpoch(),
                        replica.getAppliedIndex(),
                        replica.getAppliedChain());
                transport.sendDeferrable(nodeId, Channel.CHAIN, report);
            }
        }
    }

    private boolean isOnlyVoter(Membership membership) {
        return !membership.isJoint() && membership.voters().size() == 1 && membership.isVoter(runtime.nodeId());
    }

    private void compareChains(long senderId, ChainReport report, long ownChain) {
        if (report.kind() == ChainReport.Kind.CHECK) {
            sendReport(senderId, ChainReport.Kind.ANNOUNCEMENT, report.index(), ownChain);
        }
        if (!replica.getRaftGroup().getMembership().isVoter(senderId)) {
            if (report.chain() != ownChain) {
                sendVerifiedChain(senderId);
            }
        } else if (report.chain() == ownChain) {
            markVerified(report.index(), ownChain);
        } else if (report.kind() == ChainReport.Kind.MAJORITY) {
            replica.reportDrift("its delta chain differs from the majority's at index " + report.index());
        } else {
            recordMismatch(senderId, report.index());
        }
    }

    private void recordMismatch(long senderId, long index) {
        if (mismatchIndex == 0) {
            LOGGER.warn(
                    "Range {}: the delta chain at index {} differs from that of node {}",
                    replica.getRange(),
                    index,
                    senderId);
        }
        mismatchIndex = Math.max(mismatchIndex, index);
        sendVerifiedChain(senderId);
    }

    private void sendVerifiedChain(long nodeId) {
        if (verifiedIndex > 0) {
            sendReport(nodeId, ChainReport.Kind.MAJORITY, verifiedIndex, verifiedChain);
        }
    }

    private void markVerified(long index, long chain) {
        if (index > verifiedIndex) {
            verifiedIndex = index;
            verifiedChain = chain;
            followerLag.recordConfirmation(index, runtime.getNowNanos());
            observer.handleVerified(replica, index, chain);
            waiters.releaseUpTo(index);
            startCheckIfAwaited();
        }
    }

    private void sendReport(long nodeId, ChainReport.Kind kind, long index, long chain) {
        if (nodeId != runtime.nodeId()) {
            transport.send(
                    nodeId, Channel.CHAIN, new ChainReport(kind, replica.getRange(), replica.getEpoch(), index, chain));
        }
    }
}
