package io.rangeview.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A node of the cluster. A leaving member may have the same address as its replacement.
 *
 * @param number counts from 1 in joining order and is never reused
 * @param leaveCause null while {@code state} is {@code ACTIVE}
 */
public record Member(
        NodeInfo info,
        int number,
        MemberState state,
        @Nullable LeaveCause leaveCause) {
    public Member(NodeInfo info, int number, MemberState state) {
        this(info, number, state, state == MemberState.ACTIVE ? null : LeaveCause.OPERATOR);
    }

    public long getId() {
        return info.id();
    }

    public boolean isActive() {
        return state == MemberState.ACTIVE;
    }

    /** Returns this member as leaving, or as active if {@code cause} is null. */
    public Member withLeaveCause(@Nullable LeaveCause cause) {
        return new Member(info, number, cause == null ? MemberState.ACTIVE : MemberState.LEAVING, cause);
    }
}
