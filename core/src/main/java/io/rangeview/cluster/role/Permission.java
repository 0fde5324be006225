package io.rangeview.cluster.role;

/** What a {@link Grant} allows. {@code ADMIN} includes the others. */
public enum Permission {
    READ,
    WRITE,
    /** Schema changes. */
    SCHEMA,
    /** On all keyspaces, also roles and the admin API. */
    ADMIN
}
