package io.rangeview.admin;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.schema.ClusterMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whether a cluster accepts writes, and how far a standby has come.
 *
 * @param location the archive that the cluster follows, or for which it is fenced
 * @param appliedTime ISO 8601: every write that the primary had acknowledged by then is applied. Null before the first such time
 * @param lagSeconds the age of {@code appliedTime}, or of the job before there is one; null unless the cluster is a standby
 * @param buildingViewCount the views whose first build has not ended
 * @param problem why the standby does not advance, if that is known, or why its start has failed
 * @param reloadCause why the standby replaces its rows with those of a backup, or null
 */
public record StandbyStatus(
        State state,
        @Nullable String location,
        @Nullable String appliedTime,
        @Nullable Double lagSeconds,
        @Nullable Double maxLagSeconds,
        int buildingViewCount,
        @Nullable String problem,
        @Nullable String reloadCause) {
    private static final double MILLIS_PER_SECOND = 1000;

    /** Only {@code PRIMARY} and {@code PROMOTED} accept writes. The latter lasts while the job history has the standby's job. */
    public enum State {
        PRIMARY,
        FENCED,
        SEEDING,
        FOLLOWING,
        RELOADING,
        PROMOTING,
        PROMOTED
    }

    public static StandbyStatus fromMetadata(ClusterMetadata metadata, long nowMillis) {
        ClusterMode mode = metadata.schema().getMode();
        Job job = StandbyState.findJob(metadata.jobs());
        if (mode.kind() == ClusterMode.Kind.FENCED) {
            return new StandbyStatus(State.FENCED, mode.location(), null, null, null, 0, null, null);
        }
        if (job == null) {
            return new StandbyStatus(State.PRIMARY, null, null, null, null, 0, null, null);
        }
        StandbyState standby = requireNonNull(job.specification().standby());
        if (standby.phase() == StandbyState.Phase.ABANDONED) {
            return new StandbyStatus(State.PRIMARY, null, null, null, null, 0, standby.problem(), null);
        }
        long timeMicros = standby.position().timeMicros();
        String time = timeMicros == 0
                ? null
                : Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS).toString();
        if (mode.kind() == ClusterMode.Kind.PRIMARY) {
            return new StandbyStatus(State.PROMOTED, null, time, null, null, 0, null, null);
        }
        long lagMillis = standby.findLagMillis(TimeUnit.MILLISECONDS.toMicros(nowMillis))
                .orElse(Math.max(0, nowMillis - job.startedAtMillis()));
        String reloadCause = standby.load() == null ? null : standby.load().cause();
        State state = time == null ? State.SEEDING : reloadCause != null ? State.RELOADING : State.FOLLOWING;
        return new StandbyStatus(
                standby.promotion() != null ? State.PROMOTING : state,
                mode.location(),
                time,
                lagMillis / MILLIS_PER_SECOND,
                standby.maxLagMillis() / MILLIS_PER_SECOND,
                (int) metadata.schema().getViews().stream()
                        .filter(view -> metadata.hasUnfinishedBuild(view.id()))
                        .count(),
                job.state() == JobState.PAUSED ? "job " + job.id() + " is paused" : standby.problem(),
                reloadCause);
    }

    /** Returns whether the cluster is a standby that does not advance, or is too far behind for reads. */
    public boolean isBehind() {
        return (problem != null && state != State.PRIMARY)
                || state == State.RELOADING
                || (state == State.FOLLOWING && requireNonNull(lagSeconds) >= requireNonNull(maxLagSeconds));
    }

    public String describeState() {
        String progress = appliedTime == null || lagSeconds == null
                ? ""
                : ", applied through " + appliedTime + ", " + Math.round(lagSeconds) + " s behind";
        return switch (state) {
                    case PRIMARY -> "a primary";
                    case FENCED -> "fenced, so it refuses writes";
                    case SEEDING -> "a standby that loads its backup from " + location;
                    case FOLLOWING, RELOADING -> "a standby of " + location + progress;
                    case PROMOTING -> "a standby that is being promoted" + progress;
                    case PROMOTED -> "a primary, promoted with the state of " + appliedTime;
                }
                + (reloadCause == null ? "" : "; it reloads its rows, because " + reloadCause)
                + (problem == null
                        ? ""
                        : (state == State.PRIMARY ? "; its start as a standby has failed: " : "; it does not advance: ")
                                + problem);
    }
}
