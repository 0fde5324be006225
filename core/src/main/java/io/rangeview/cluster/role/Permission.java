package io.rangeview.cluster.role;

/** What a {@link Grant} allows. {@code ADMIN} includes the other two. */
public enum Permission {
    READ,
    WRITE,
    /** Schema changes; on all keyspaces, also roles and the admin API. */
    ADMIN
}
