package io.rangeview.view.subscriber;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many groups of one shard wait for their first proof at a time. A restart or a copied view range needs a
 * subscription and a catch-up for every base range. Thousands at once would time out, and delay the proofs of the groups
 * that serve reads.
 */
final class SubscriptionWindow {
    private final int capacity;
    private final Set<SegmentGroup> admittedGroups = new HashSet<>();
    private final Set<SegmentGroup> waitingGroups = new LinkedHashSet<>();

    SubscriptionWindow(int capacity) {
        this.capacity = capacity;
    }

    /** Returns whether {@code group} may subscribe now. Otherwise {@link #pollWaitingGroup} returns it later. */
    boolean tryAdmit(SegmentGroup group) {
        if (admittedGroups.size() >= capacity) {
            waitingGroups.add(group);
            return false;
        }
        waitingGroups.remove(group);
        admittedGroups.add(group);
        return true;
    }

    /** Frees the slot of {@code group}, if it has one, and returns whether a waiting group can now take it. */
    boolean release(SegmentGroup group) {
        return !admittedGroups.isEmpty() && admittedGroups.remove(group) && !waitingGroups.isEmpty();
    }

    /** Returns the group that has waited longest, or null if there is none or no free slot. */
    @Nullable
    SegmentGroup pollWaitingGroup() {
        if (admittedGroups.size() >= capacity || waitingGroups.isEmpty()) {
            return null;
        }
        Iterator<SegmentGroup> groups = waitingGroups.iterator();
        SegmentGroup group = groups.next();
        groups.remove();
        return group;
    }
}
