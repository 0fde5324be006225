package io.rangeview.cluster;

/** Whether a member keeps its replicas. Reachability is not part of the metadata. */
public enum MemberState {
    ACTIVE,
    /** Its replicas are being moved away. It leaves the member list when it holds none. */
    LEAVING
}
