package io.rangeview.cluster;

/** Why a member is {@link MemberState#LEAVING}. */
public enum LeaveCause {
    /** An operator removed it. */
    OPERATOR,
    /** It was unreachable for {@code node_down_timeout}. It becomes active again if it returns before it is removed. */
    DOWN_TIMEOUT,
    /** A node with another id took its address and port, so its disk is gone. */
    REPLACED
}
