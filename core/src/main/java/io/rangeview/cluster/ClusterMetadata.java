package io.rangeview.cluster;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the metadata group's state.
 *
 * @param version rises with every change; 0 on a node that has not joined
 * @param members in joining order
 * @param ranges by range index; empty until {@code identity.initialNodeCount()} nodes have joined
 * @param jobs all jobs that have not ended and the latest that have, by ascending id
 * @param removedNodes all former members
 * @param unreportedDrift drift that the cluster fixed by itself since an operator's last repair
 * @param replicaLayout the one that the planner gives every range; {@code ranges} may still have another
 * @param preferredSite the site that the planner gives the preferred leaders, or null to spread them over all nodes. It saves that
 *     site's writes one of two round trips. There is none by default, because that site then does all the leaders' work, and its loss stops
 *     all writes for a second. Set it if one site sends most writes. See journal/design/sites.md
 */
public record ClusterMetadata(
        long version,
        ClusterIdentity identity,
        List<Member> members,
        List<RangePlacement> ranges,
        Schema schema,
        List<Job> jobs,
        List<Role> roles,
        List<RemovedNode> removedNodes,
        JobTotals unreportedDrift,
        FeatureState features,
        ReplicaLayout replicaLayout,
        @Nullable String preferredSite) {
    public ClusterMetadata {
        features = Objects.requireNonNullElse(features, FeatureState.UNVERSIONED); // Releases up to 0.3.0 stored none.
        replicaLayout = Objects.requireNonNullElse(replicaLayout, ReplicaLayout.THREE_REPLICAS); // Likewise.
        members = List.copyOf(members);
        ranges = List.copyOf(ranges);
        jobs = List.copyOf(jobs);
        roles = List.copyOf(roles);
        removedNodes = List.copyOf(removedNodes);
    }

    /** Creates the metadata of a new cluster, which has the latest feature version. */
    public ClusterMetadata(
            long version,
            ClusterIdentity identity,
            List<Member> members,
            List<RangePlacement> ranges,
            Schema schema,
            List<Job> jobs,
            List<Role> roles,
            List<RemovedNode> removedNodes,
            JobTotals unreportedDrift) {
        this(
                version,
                identity,
                members,
                ranges,
                schema,
                jobs,
                roles,
                removedNodes,
                unreportedDrift,
                FeatureState.createActive(FeatureVersions.SUPPORTED.latest()),
                identity.initialReplicaLayout(),
                null);
    }

    /** Creates metadata without roles, removed nodes or drift. */
    public ClusterMetadata(
            long version,
            ClusterIdentity identity,
            List<Member> members,
            List<RangePlacement> ranges,
            Schema schema,
            List<Job> jobs) {
        this(version, identity, members, ranges, schema, jobs, List.of(), List.of(), JobTotals.ZERO);
    }

    /** Returns version 0. */
    public static ClusterMetadata createEmpty(ClusterIdentity identity) {
        return new ClusterMetadata(0, identity, List.of(), List.of(), Schema.EMPTY, List.of());
    }

    /** Returns the replicas of {@code range} in slot order; empty until the cluster has a range map. */
    public List<Long> getReplicas(int range) {
        return ranges.isEmpty() ? List.of() : ranges.get(range).replicas();
    }

    /** Returns those of {@link #getReplicas} that hold the views. */
    public List<Long> getViewReplicas(int range) {
        return ranges.isEmpty() ? List.of() : ranges.get(range).getViewReplicas();
    }

    public RangeLayout getLayout() {
        return new RangeLayout(identity.rangeCount());
    }

    public @Nullable Member findMember(long nodeId) {
        return findFirst(members, member -> member.getId() == nodeId);
    }

    public @Nullable RemovedNode findRemovedNode(long nodeId) {
        return findFirst(removedNodes, node -> node.id() == nodeId);
    }

    public @Nullable Job findJob(long jobId) {
        return findFirst(jobs, job -> job.id() == jobId);
    }

    public @Nullable Role findRole(String name) {
        return findFirst(roles, role -> role.name().equals(name));
    }

    /** Returns the sites of the active members, sorted by name. */
    public List<String> listSites() {
        return members.stream()
                .filter(Member::isActive)
                .map(member -> member.info().site())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the site that gets the majority of every Raft group, or null. Of two sites, that is the preferred one, so that the other may be lost. */
    public @Nullable String findMajoritySite() {
        if (preferredSite == null || features.activeVersion() < FeatureVersions.DATA_PATH) {
            return null;
        }
        List<String> sites = listSites();
        return sites.size() == 2 && sites.contains(preferredSite) ? preferredSite : null;
    }

    public int countActiveMembers() {
        return (int) members.stream().filter(Member::isActive).count();
    }

    /** Returns the number of active members that are not {@linkplain Member#isJoining joining}. */
    public int countJoinedMembers() {
        return (int) members.stream()
                .filter(member -> member.isActive() && !member.isJoining())
                .count();
    }

    /** Returns whether a range with one voter may acknowledge writes. */
    public boolean acceptsSingleCopy() {
        return members.size() <= 1 || countActiveMembers() <= 1;
    }

    /** Returns the fewest active members that can hold the current replicas and those that the layout requires. */
    public int getRequiredNodeCount() {
        return ranges.stream()
                .mapToInt(placement -> placement.getVotersAfterMove().size())
                .reduce(replicaLayout.getMinNodeCount(), Math::max);
    }

    /** Returns whether the node is a voter or a move target of any range. */
    public boolean hasRangesOn(long nodeId) {
        return ranges.stream().anyMatch(placement -> placement.hasMember(nodeId));
    }

    /** Returns the ranges of which the node is a replica or the target of the move. */
    public BitSet findHeldRanges(long nodeId) {
        return findRanges(placement -> placement.isHeldBy(nodeId));
    }

    /** Returns those of {@link #findHeldRanges} whose views the node holds. */
    public BitSet findViewRanges(long nodeId) {
        return findRanges(placement -> placement.areViewsHeldBy(nodeId));
    }

    public @Nullable Job findArchiveJob() {
        return findFirst(jobs, Job::isUnfinishedArchive);
    }

    public boolean hasUnfinishedJob(JobKind kind) {
        return jobs.stream()
                .anyMatch(job -> job.getKind() == kind && !job.state().isTerminal());
    }

    /** Returns whether the first build of a view or index has not ended. */
    public boolean hasUnfinishedBuild(int viewId) {
        return jobs.stream()
                .anyMatch(job -> job.getKind() == JobKind.BUILD
                        && !job.state().isTerminal()
                        && job.specification().containsView(viewId));
    }

    /** Returns the next version, with {@code newSchema}. */
    public ClusterMetadata withSchema(Schema newSchema) {
        return new ClusterMetadata(
                version + 1,
                identity,
                members,
                ranges,
                newSchema,
                jobs,
                roles,
                removedNodes,
                unreportedDrift,
                features,
                replicaLayout,
                preferredSite);
    }

    private BitSet findRanges(Predicate<RangePlacement> predicate) {
        BitSet matchingRanges = new BitSet();
        for (int range = 0; range < ranges.size(); range++) {
            matchingRanges.set(range, predicate.test(ranges.get(range)));
        }
        return matchingRanges;
    }

    private static <T> @Nullable T findFirst(List<T> elements, Predicate<T> predicate) {
        for (T element : elements) {
            if (predicate.test(element)) {
                return element;
            }
        }
        return null;
    }

    public ClusterMetadata withIdentity(ClusterIdentity newIdentity) {
        return new ClusterMetadata(
                version,
                newIdentity,
                members,
                ranges,
                schema,
                jobs,
                roles,
                removedNodes,
                unreportedDrift,
                features,
                replicaLayout,
                preferredSite);
    }
}
