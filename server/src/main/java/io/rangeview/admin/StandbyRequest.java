package io.rangeview.admin;

import org.jspecify.annotations.Nullable;

/** The bodies of the requests for a standby and a fence. */
public final class StandbyRequest {
    private StandbyRequest() {}

    /** @param maxLagSeconds null for the default of 60 */
    public record Start(@Nullable String location, @Nullable Long maxLagSeconds) {}

    /** The client repeats it until the state is {@code PROMOTED}. */
    public record Promote(boolean acceptDataLoss) {}

    /** The response that starts a fence. The client sends it back until {@code archived} is true. */
    public record Fence(long modeVersion, long timeMicros, boolean archived) {}
}
