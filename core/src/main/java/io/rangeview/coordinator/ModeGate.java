package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.ClusterMode;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the requests that the {@link ClusterMode} forbids. A change of the mode makes all plans stale, so the ranges refuse
 * a write whose coordinator has missed it.
 */
final class ModeGate {
    private ModeGate() {}

    static @Nullable RequestException findWriteRefusal(ClusterMetadata metadata, PartitionWrite write) {
        ClusterMode mode = metadata.schema().getMode();
        String refusal = mode.findWriteRefusal();
        if (refusal != null) {
            return new RequestException(RequestException.Kind.INVALID, refusal);
        }
        // A range would apply an older plan before it has the promotion, and so before a late image.
        return write.schemaVersion() < mode.version() ? RequestException.createStaleSchema(write.tableId()) : null;
    }

    /** {@code clock} must be synchronized. */
    static @Nullable RequestException findReadRefusal(ClusterMetadata metadata, ClusterClock clock) {
        StandbyState state = metadata.schema().isStandby() ? StandbyState.findState(metadata.jobs()) : null;
        String refusal = state == null ? null : state.findReadRefusal(clock.getTimeMicros());
        return refusal == null ? null : new RequestException(RequestException.Kind.UNAVAILABLE, refusal);
    }
}
