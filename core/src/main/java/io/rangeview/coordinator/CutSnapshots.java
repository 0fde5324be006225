package io.rangeview.coordinator;

import io.rangeview.request.CutPosition;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The snapshots that nodes have opened for a {@link DistributedCut}, and the cursors that they can reach. Immutable. */
record CutSnapshots(List<NodeSnapshot> members) {
    static final CutSnapshots EMPTY = new CutSnapshots(List.of());

    record NodeSnapshot(SnapshotId id, CutPosition position) {
        long getCursor(int baseRange) {
            return position.cursors().get(baseRange);
        }

        /** Returns the stalled base ranges in which this snapshot is below {@code cursors}. */
        IntStream streamUnreachableRanges(List<Long> cursors) {
            return position.stalledBaseRanges().stream().filter(range -> getCursor(range) < cursors.get(range));
        }

        NodeSnapshot withAllRangesStalled() {
            BitSet baseRanges = new BitSet();
            baseRanges.set(0, position.cursors().size());
            return new NodeSnapshot(id, position.withStalledBaseRanges(baseRanges));
        }
    }

    CutSnapshots withMember(NodeSnapshot snapshot) {
        List<NodeSnapshot> newMembers = new ArrayList<>(members);
        newMembers.add(snapshot);
        return new CutSnapshots(newMembers);
    }

    /** Returns those of {@code viewRanges} that no member has. */
    BitSet computeMissingRanges(BitSet viewRanges) {
        BitSet missingRanges = (BitSet) viewRanges.clone();
        members.forEach(member -> missingRanges.andNot(member.position().viewRanges()));
        return missingRanges;
    }

    /** Returns the highest cursor of each base range. */
    List<Long> computeCursors() {
        int rangeCount =
                members.isEmpty() ? 0 : members.getFirst().position().cursors().size();
        return IntStream.range(0, rangeCount)
                .mapToObj(baseRange -> members.stream()
                        .mapToLong(member -> member.getCursor(baseRange))
                        .max()
                        .orElseThrow())
                .toList();
    }

    /** Returns the base ranges whose highest cursor some member cannot reach. */
    BitSet computeUnreachableRanges() {
        List<Long> cursors = computeCursors();
        BitSet baseRanges = new BitSet();
        members.forEach(member -> member.streamUnreachableRanges(cursors).forEach(baseRanges::set));
        return baseRanges;
    }

    /** Returns members that have all {@code viewRanges} and can reach the same cursors. It tries the stalled cursors of each member as the upper bound. */
    Optional<CutSnapshots> findConsistentSubset(BitSet viewRanges) {
        return members.stream()
                .map(this::selectConsistentMembers)
                .filter(subset -> subset.computeMissingRanges(viewRanges).isEmpty())
                .findFirst();
    }

    /** Keeps the members that add one of {@code viewRanges} to those before them. A member that has all cannot advance, so it replaces the others. */
    CutSnapshots removeRedundantMembers(BitSet viewRanges) {
        CutSnapshots subset = EMPTY;
        for (NodeSnapshot member : members) {
            if (member.position().viewRanges().equals(viewRanges)) {
                return EMPTY.withMember(member);
            }
            if (member.position().viewRanges().intersects(subset.computeMissingRanges(viewRanges))) {
                subset = subset.withMember(member);
            }
        }
        return subset;
    }

    RetainedCut toRetainedCut() {
        return new RetainedCut(members.stream()
                .map(member ->
                        new RetainedCut.Member(member.id(), member.position().viewRanges()))
                .toList());
    }

    List<SnapshotId> listIds() {
        return members.stream().map(NodeSnapshot::id).toList();
    }

    private CutSnapshots selectConsistentMembers(NodeSnapshot upperBound) {
        CutSnapshots bounded = new CutSnapshots(members.stream()
                .filter(member -> upperBound
                        .streamUnreachableRanges(member.position().cursors())
                        .findAny()
                        .isEmpty())
                .toList());
        List<Long> cursors = bounded.computeCursors();
        return new CutSnapshots(bounded.members.stream()
                .filter(member ->
                        member.streamUnreachableRanges(cursors).findAny().isEmpty())
                .toList());
    }
}
