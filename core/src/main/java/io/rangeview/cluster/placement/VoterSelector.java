package io.rangeview.cluster.placement;

import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.ReplicaLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the voters of the metadata group: one, three or five, spread over sites, racks and machines. An even count would
 * tolerate no more failures than the odd count below it, and could put half of the voters in one rack.
 */
public final class VoterSelector {
    private static final int MAX_VOTER_COUNT = 5;

    private VoterSelector() {}

    /** As the other overload, without a majority site. */
    public static List<Long> selectVoters(
            List<Member> members, ReplicaLayout layout, List<Long> currentVoters, LongPredicate isCaughtUp) {
        return selectVoters(members, layout, null, currentVoters, isCaughtUp);
    }

    /**
     * Returns the voters that the group should change to now, in ascending order. Only a caught-up member becomes a
     * voter, and a caught-up majority remains.
     *
     * @param majoritySite the one of two sites that gets the odd voter, or null
     */
    public static List<Long> selectVoters(
            List<Member> members,
            ReplicaLayout layout,
            @Nullable String majoritySite,
            List<Long> currentVoters,
            LongPredicate isCaughtUp) {
        List<Member> candidates = members.stream()
                .filter(member -> currentVoters.contains(member.getId()) || isCaughtUp.test(member.getId()))
                .toList();
        List<Long> voters = selectAmong(candidates, layout, majoritySite, currentVoters);
        // An operator's removal must end even if every possible successor is dead.
        boolean mayShrink = voters.size() > 1
                && candidates.stream()
                        .anyMatch(member ->
                                member.leaveCause() == LeaveCause.OPERATOR && currentVoters.contains(member.getId()));
        boolean isTemporaryShrink = !mayShrink
                && voters.size() < currentVoters.size()
                && voters.size()
                        < selectAmong(members, layout, majoritySite, List.of()).size();
        boolean hasCaughtUpMajority = voters.stream().filter(isCaughtUp::test).count() > voters.size() / 2;
        List<Long> result = hasCaughtUpMajority && !isTemporaryShrink ? voters : currentVoters;
        return result.stream().sorted().toList();
    }

    /** Returns the number of voters once all members have caught up. */
    public static int getExpectedVoterCount(List<Member> members, ReplicaLayout layout) {
        return selectAmong(members, layout, null, List.of()).size();
    }

    private static List<Long> selectAmong(
            List<Member> members, ReplicaLayout layout, @Nullable String majoritySite, List<Long> currentVoters) {
        List<Member> candidates =
                new ArrayList<>(members.stream().filter(Member::isActive).toList());
        int voterCount =
                Math.min(MAX_VOTER_COUNT, candidates.size() % 2 == 0 ? candidates.size() - 1 : candidates.size());
        List<Member> chosen = new ArrayList<>();
        Comparator<Member> order = Comparator.<Member>comparingLong(
                        member -> countMatches(chosen, member, NodeInfo::site))
                .thenComparing(member -> !member.info().site().equals(majoritySite))
                .thenComparingLong(member -> countMatches(chosen, member, NodeInfo::getQualifiedRack))
                .thenComparingLong(member -> countMatches(chosen, member, NodeInfo::machine))
                .thenComparing(member -> !currentVoters.contains(member.getId()))
                .thenComparingInt(Member::number);
        if (majoritySite != null) {
            long siteSize = candidates.stream()
                    .filter(member -> member.info().site().equals(majoritySite))
                    .count();
            // Three voters with a majority in that site are better than five without.
            voterCount = siteSize == 2 ? Math.min(voterCount, 3) : voterCount;
        }
        while (chosen.size() < voterCount) {
            Member next = Collections.min(candidates, order);
            candidates.remove(next);
            chosen.add(next);
        }
        boolean hasDomainWithMajority = hasMajorityInOneOfThree(chosen, NodeInfo::site)
                || hasMajorityInOneOfThree(chosen, NodeInfo::getQualifiedRack);
        // Three voters then survive the loss of any one, but the ranges of a larger layout need a leader after two
        // failures.
        List<Member> voters =
                hasDomainWithMajority ? chosen.subList(0, Math.min(chosen.size(), layout.getVoterCount())) : chosen;
        return voters.stream().map(Member::getId).toList();
    }

    /** Returns whether {@code voters} span three failure domains, of which one has a majority. */
    private static boolean hasMajorityInOneOfThree(List<Member> voters, Function<NodeInfo, String> getDomain) {
        return voters.stream().map(Member::info).map(getDomain).distinct().count() == 3
                && voters.stream().anyMatch(member -> countMatches(voters, member, getDomain) > voters.size() / 2);
    }

    /** Returns how many of {@code members} are in the failure domain of {@code member}. */
    static long countMatches(List<Member> members, Member member, Function<NodeInfo, String> getDomain) {
        String domain = getDomain.apply(member.info());
        return members.stream()
                .filter(other -> getDomain.apply(other.info()).equals(domain))
                .count();
    }
}
