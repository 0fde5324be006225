package io.rangeview.metrics;

import java.util.Locale;

/** Why a client's valid request failed. */
public enum RefusalCause {
    OVERLOADED,
    UNAVAILABLE,
    TIMEOUT;

    /** Returns the key among the counters of a node's status. */
    public String getCounterName() {
        return "refused_" + name().toLowerCase(Locale.ROOT);
    }
}
