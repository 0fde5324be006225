package io.rangeview.raft;

/** The kind of a log entry. The ordinal is part of the disk and wire formats. */
public enum EntryType {
    /** The payload is a command for the state machine. */
    COMMAND,
    /** The first entry of a leader's term. The payload is empty. */
    NO_OP,
    /** The payload is {@link Membership#toBytes}. */
    MEMBERSHIP
}
