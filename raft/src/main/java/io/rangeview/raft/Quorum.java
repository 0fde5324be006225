package io.rangeview.raft;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * The quorum rule of one membership, for votes, commits and leadership confirmation alike.
 *
 * <p>A quorum of a voter set is a majority of verified voters, or else all voters, verified or not. An unverified voter
 * may have lost promises, but a set of all voters contains every other holder of those promises. A joint membership
 * needs a quorum of both sets.
 */
final class Quorum {
    private final long[] voters;
    private final long[] outgoingVoters;
    private final long[] verifiedValues;

    Quorum(Membership membership) {
        voters = toArray(membership.voters());
        outgoingVoters = toArray(membership.outgoingVoters());
        verifiedValues = new long[Math.max(voters.length, outgoingVoters.length)];
    }

    /**
     * Returns the highest value that a quorum has reached, or 0.
     *
     * @param verifiedValue maps a node id to the highest value that it reported while verified
     * @param reportedValue maps a node id to the highest value that it reported at all
     */
    long computeAgreedValue(LongUnaryOperator verifiedValue, LongUnaryOperator reportedValue) {
        if (voters.length == 0) {
            return 0;
        }
        long value = computeSetValue(voters, verifiedValue, reportedValue);
        return outgoingVoters.length == 0
                ? value
                : Math.min(value, computeSetValue(outgoingVoters, verifiedValue, reportedValue));
    }

    /** Returns whether the nodes that satisfy the predicates form a quorum. */
    boolean isReached(LongPredicate hasAgreedWhileVerified, LongPredicate hasAgreed) {
        LongUnaryOperator verifiedValue = nodeId -> hasAgreedWhileVerified.test(nodeId) ? 1 : 0;
        return computeAgreedValue(verifiedValue, nodeId -> hasAgreed.test(nodeId) ? 1 : 0) == 1;
    }

    private long computeSetValue(long[] nodeIds, LongUnaryOperator verifiedValue, LongUnaryOperator reportedValue) {
        long unanimousValue = Long.MAX_VALUE;
        for (int index = 0; index < nodeIds.length; index++) {
            unanimousValue = Math.min(unanimousValue, reportedValue.applyAsLong(nodeIds[index]));
            insertSorted(index, verifiedValue.applyAsLong(nodeIds[index]));
        }
        return Math.max(unanimousValue, verifiedValues[(nodeIds.length - 1) / 2]);
    }

    private void insertSorted(int sortedCount, long value) {
        int index = sortedCount;
        while (index > 0 && verifiedValues[index - 1] > value) {
            verifiedValues[index] = verifiedValues[index - 1];
            index--;
        }
        verifiedValues[index] = value;
    }

    private static long[] toArray(List<Long> nodeIds) {
        return nodeIds.stream().mapToLong(Long::longValue).toArray();
    }
}
