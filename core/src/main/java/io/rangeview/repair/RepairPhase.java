package io.rangeview.repair;

import io.rangeview.cluster.ClusterMetadata;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's work in one phase of a repair. A unit is one replica of one range, and the unit of the job's checkpoint. */
public sealed interface RepairPhase permits BaseRepairPhase, ViewRepairPhase {
    /**
     * The end of one attempt.
     *
     * @param finishedUnitIds those whose stored rows have matched (invariant I10) or, in a dry run, have been compared
     * @param stallCause why the other units cannot finish, or null if they only wait for work that is under way
     */
    record Attempt(List<Long> finishedUnitIds, @Nullable String stallCause) {
        static final Attempt WAITING = new Attempt(List.of(), null);
    }

    /** Returns the ids of the units that this node has according to {@code metadata}, in ascending order. */
    List<Long> listUnitIds(ClusterMetadata metadata);

    /** Removes the units of the next attempt from the front of {@code readyUnitIds}, which is not empty. */
    List<Long> pollUnits(Deque<Long> readyUnitIds);

    /** Makes one attempt, and runs {@code callback} in a later task. */
    void runAttempt(List<Long> unitIds, Consumer<Attempt> callback);

    /** Runs {@code callback} once a crash can no longer undo the units that have finished before this call. */
    void makeDurable(Runnable callback);
}
