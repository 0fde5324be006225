package io.rangeview.cli.drill;

import java.util.Locale;

/** The events of {@code drill events}, in their default order. */
enum PlannedEvent {
    /** Only the load, as a baseline. */
    NONE,
    /** SIGTERM and a start for each node in turn. */
    RESTART,
    /** A node stops for the outage duration, and starts again. */
    NODE_RETURN,
    /** The same for a rack, which is a site if there are three. */
    RACK_RETURN,
    /** The end of a network partition of that rack. Its start is not planned, and is not measured. */
    RECONNECT,
    BUILD,
    REPAIR,
    BACKUP,
    RESTORE,

    /** Three rounds of a continuous backup, and its end. */
    ARCHIVE,
    ADD,
    REMOVE;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
