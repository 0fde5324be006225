package io.rangeview.admin.dashboard;

import org.jspecify.annotations.Nullable;

/**
 * Whether requests succeed, in the words of the status page.
 *
 * @param headline the cause, in a few words
 * @param effect what that means for clients, in sentences
 * @param nextStep what the operator should do first, or null if there is no single step
 */
public record Availability(
        Level level,
        String headline,
        String effect,
        @Nullable String nextStep) {
    public Availability(Level level, String headline, String effect) {
        this(level, headline, effect, null);
    }

    public enum Level {
        HEALTHY,
        /** Planned work makes some replicas unavailable. */
        MAINTENANCE,
        /** Something has failed, and every range and view still has a replica that answers. */
        DEGRADED,
        /** Some requests cannot succeed. */
        OUTAGE,
        /** The cluster has no range map yet. */
        STARTING
    }
}
