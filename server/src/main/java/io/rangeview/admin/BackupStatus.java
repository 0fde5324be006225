package io.rangeview.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How much a loss of the cluster would lose. Times are Unix times, and 0 stands for none.
 *
 * @param archive null without a continuous backup
 * @param failures the backups that have failed since the last complete one, oldest first
 * @param standby null unless the cluster is a standby or fenced
 */
public record BackupStatus(
        long lastBackupEndTimeMillis,
        long lastBackupAgeMillis,
        @Nullable Archive archive,
        List<Failure> failures,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StandbyStatus standby) {
    /** A failed backup job. */
    public record Failure(long jobId, String location, long endTimeMillis, String cause) {}

    /**
     * The state of the continuous backup.
     *
     * @param endTimeMillis the latest time that can be restored
     * @param lagMillis the age of that time, or of the job if there is none
     * @param gapStartTimeMillis with {@code gapEndTimeMillis}, the latest interval that the job has lost
     * @param problem why it does not advance, if that is known
     */
    public record Archive(
            long jobId,
            String location,
            long endTimeMillis,
            long lagMillis,
            long gapStartTimeMillis,
            long gapEndTimeMillis,
            @Nullable String problem) {
        private static final long MAX_LAG_MILLIS = TimeUnit.SECONDS.toMillis(60);

        public boolean isBehind() {
            return problem != null || lagMillis > MAX_LAG_MILLIS;
        }
    }

    public static BackupStatus fromMetadata(ClusterMetadata metadata, long nowMillis) {
        long endMillis = metadata.jobs().stream()
                .filter(job -> job.getKind() == JobKind.BACKUP && job.state() == JobState.DONE)
                .mapToLong(Job::endedAtMillis)
                .max()
                .orElse(0);
        Job job = metadata.findArchiveJob();
        return new BackupStatus(
                endMillis,
                endMillis == 0 ? 0 : Math.max(0, nowMillis - endMillis),
                job == null ? null : describeArchive(job, nowMillis),
                listFailures(metadata, endMillis),
                metadata.schema().getMode().findWriteRefusal() == null
                        ? null
                        : StandbyStatus.fromMetadata(metadata, nowMillis));
    }

    private static List<Failure> listFailures(ClusterMetadata metadata, long afterMillis) {
        return metadata.jobs().stream()
                .filter(job -> job.getKind() == JobKind.BACKUP
                        && job.state() == JobState.FAILED
                        && job.endedAtMillis() > afterMillis)
                .sorted(Comparator.comparingLong(Job::endedAtMillis))
                .map(job -> new Failure(
                        job.id(),
                        requireNonNull(job.specification().backup()).location(),
                        job.endedAtMillis(),
                        String.valueOf(job.failure())))
                .toList();
    }

    private static Archive describeArchive(Job job, long nowMillis) {
        ArchiveProgress progress = ArchiveProgress.fromJob(job);
        long endMillis = TimeUnit.MICROSECONDS.toMillis(progress.endMicros());
        return new Archive(
                job.id(),
                requireNonNull(job.specification().backup()).location(),
                endMillis,
                Math.max(0, nowMillis - (endMillis == 0 ? job.startedAtMillis() : endMillis)),
                TimeUnit.MICROSECONDS.toMillis(progress.gapStartMicros()),
                TimeUnit.MICROSECONDS.toMillis(progress.gapEndMicros()),
                job.state() == JobState.PAUSED ? "job " + job.id() + " is paused" : progress.problem());
    }
}
