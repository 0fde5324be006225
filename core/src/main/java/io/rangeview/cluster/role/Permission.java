package io.rangeview.cluster.role;

/** What a {@link Grant} allows. {@code ADMIN} includes the others. */
public enum Permission {
    READ,
    WRITE,
    /** Schema changes. */
    SCHEMA,
    /** The admin API's status, metrics and status page. It exists only on all keyspaces. */
    MONITOR,
    /** On all keyspaces, also roles and the admin API. */
    ADMIN
}
