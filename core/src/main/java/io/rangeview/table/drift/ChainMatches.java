package io.rangeview.table.drift;

import io.rangeview.raft.Membership;
import java.util.HashMap;
import java.util.Map;

/** Counts the voters whose delta chains have matched one replica's. A chain is a running hash, so a match covers all earlier indexes. */
final class ChainMatches {
    /** The replica's chain at {@code index}. */
    record Match(long index, long chain) {
        static final Match NONE = new Match(0, 0);
    }

    private final long nodeId;

    /** The latest match of each voter, if it is after {@link #majorityMatch}. */
    private final Map<Long, Match> matchesByVoterId = new HashMap<>();

    private Match latestMatch = Match.NONE;
    private Match majorityMatch = Match.NONE;

    ChainMatches(long nodeId) {
        this.nodeId = nodeId;
    }

    /** Returns the latest match of any voter. */
    Match getLatestMatch() {
        return latestMatch;
    }

    /** Returns the latest chain that a majority of the voters, of which this replica may be one, has shared. */
    Match getMajorityMatch() {
        return majorityMatch;
    }

    void addMatch(long voterId, Match match, Membership membership) {
        if (match.index() <= majorityMatch.index()) {
            return;
        }
        latestMatch = selectLater(latestMatch, match);
        if (matchesByVoterId.isEmpty() && membership.hasMajority(id -> id == nodeId || id == voterId)) {
            majorityMatch = match;
            return;
        }
        matchesByVoterId.merge(voterId, match, ChainMatches::selectLater);
        for (Match candidate : matchesByVoterId.values()) {
            if (candidate.index() > majorityMatch.index()
                    && membership.hasMajority(id -> hasMatched(id, candidate.index()))) {
                majorityMatch = candidate;
            }
        }
        matchesByVoterId.values().removeIf(other -> other.index() <= majorityMatch.index());
    }

    /** Returns false for another voter if {@code index} is not after the majority's match, because earlier matches are not kept. */
    boolean hasMatched(long voterId, long index) {
        return voterId == nodeId
                || matchesByVoterId.getOrDefault(voterId, Match.NONE).index() >= index;
    }

    static Match selectLater(Match left, Match right) {
        return right.index() > left.index() ? right : left;
    }
}
