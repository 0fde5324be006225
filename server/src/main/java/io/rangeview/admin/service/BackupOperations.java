package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.BackupList;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.backup.RestorePlan;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.task.Steps;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Schema;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks requests for a backup or restore against the location and the schema, and starts their jobs. Every method blocks. */
final class BackupOperations {
    /** A URL with a user or a query could hold a secret, which the job's record would keep. */
    private static final Pattern LOCATION =
            Pattern.compile("/\\P{Cc}{1,1000}|s3://[\\w.-]{3,63}(/[^\\p{Cc}?#@]{1,900})?");

    private static final Pattern TABLE_NAME = Pattern.compile(
            "\\w{1," + QueryLimits.MAX_KEYSPACE_NAME_LENGTH + "}\\.\\w{1," + QueryLimits.MAX_TABLE_NAME_LENGTH + "}");

    private static final int MAX_PARALLEL_LISTINGS = 16;

    private final MetadataAccess metadataAccess;
    private final JobOperations jobs;
    private final BackupStorage storage;

    BackupOperations(MetadataAccess metadataAccess, JobOperations jobs, BackupStorage storage) {
        this.metadataAccess = metadataAccess;
        this.jobs = jobs;
        this.storage = storage;
    }

    JobStatus startBackup(BackupRequest request) {
        String location = parseLocation(request.location());
        if (!request.equals(
                BackupRequest.createForBackup(request.location(), request.continuous(), request.keepSeconds())
                        .withNewLocation(request.newLocation()))) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "a backup takes only the fields location, continuous, keep_seconds and new_location");
        }
        if (request.keepSeconds() < 0) {
            throw new AdminException(
                    HTTP_BAD_REQUEST, "keep_seconds must not be negative, got " + request.keepSeconds());
        }
        String name;
        try {
            name = prepareLocation(location, request.newLocation());
        } catch (AdminException exception) {
            recordFailedBackup(location, String.valueOf(exception.getMessage()));
            throw exception;
        }
        if (request.continuous()) {
            startJob(JobKind.ARCHIVE, BackupOptions.createForBackup(location, "", request.keepSeconds()), false);
        }
        return startJob(JobKind.BACKUP, BackupOptions.createForBackup(location, name, request.keepSeconds()), false);
    }

    /** The caller of a scheduled backup may not read its error, so the job history must have it. */
    private void recordFailedBackup(String location, String failure) {
        JobSpecification specification =
                createSpecification(JobKind.BACKUP, BackupOptions.createForBackup(location, "", 0), false);
        metadataAccess.submitReport(new MetadataCommand.RecordFailedJob(specification, failure));
    }

    /** Reserves {@code location} for this cluster, and returns the name of its next backup. */
    private String prepareLocation(String location, boolean isNewLocation) {
        boolean isEmpty =
                awaitStorage(storage.listFiles(location, Manifest.DIRECTORY)).isEmpty();
        List<Job> locationJobs =
                LocationJobs.listJobs(metadataAccess.readLatest().jobs(), location);
        List<Job> unfinishedJobs =
                locationJobs.stream().filter(job -> !job.state().isTerminal()).toList();
        // A bucket has no mount point.
        if (isEmpty
                && !isNewLocation
                && unfinishedJobs.isEmpty()
                && !locationJobs.isEmpty()
                && location.startsWith("/")) {
            throw new AdminException(
                    HTTP_CONFLICT,
                    location + " is empty, although job "
                            + locationJobs.getLast().id()
                            + " has backed up to " + locationJobs.getLast().findUsedLocation()
                            + ", which is now that directory; mount the location, or if you have emptied it, add --new-location (the field new_location)");
        }

        var ownerFile = new OwnerFile(metadataAccess.getLocalCopy().identity().clusterId());
        // A new file in an unmounted directory would make those jobs take it for their location.
        awaitStorage(
                unfinishedJobs.isEmpty()
                        ? ownerFile.reserveLocation(storage, location)
                        : ownerFile.checkLocation(storage, location));
        // A backup that is still running has a name, and no manifest yet.
        Stream<String> startedNames = unfinishedJobs.stream()
                .filter(job -> job.getKind() == JobKind.BACKUP)
                .flatMap(job -> Stream.ofNullable(job.specification().backup()))
                .map(BackupOptions::backupName);
        List<String> names = Stream.concat(startedNames, listBackupNames(location).stream())
                .sorted()
                .toList();
        return Manifest.createBackupName(names, Instant.now());
    }

    BackupList listBackups(BackupRequest request) {
        String location = parseLocation(request.location());
        var times = readRestorableTimes(location).mapSeries(createLossFilter(location));
        return new BackupList(
                times.series().stream()
                        .map(ArchiveSeries::backupName)
                        .map(name -> new BackupList.Backup(
                                name, Manifest.parseStartTime(name).toString()))
                        .toList(),
                times.listIntervals());
    }

    JobStatus startRestore(BackupRequest request) {
        String location = parseLocation(request.location());
        checkTargetTable(request.table(), request.targetTable());
        if (request.continuous()
                || request.newLocation()
                || request.keepSeconds() != 0
                || (request.at() != null && request.backup() != null)) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "a restore takes at most one of the fields at and backup, and none of continuous, keep_seconds and new_location");
        }
        if (request.at() != null && !request.at().equals(BackupRequest.LATEST_TIME)) {
            return startRestoreAtTime(location, request, parseTime(request.at()));
        }
        String name = findBackupName(location, request.backup());
        var options = new BackupOptions(location, name, request.table(), request.targetTable(), request.skipViews());
        String fileName = Manifest.getFileName(name);
        try {
            byte[] file = awaitStorage(storage.readFile(location, fileName));
            Manifest manifest = BackupFile.decodeJson(fileName, file, Manifest.class);
            ArchiveSeries series = request.backup() != null
                    ? null
                    : readRestorableTimes(location)
                            .findNewestSeries(createLossFilter(location))
                            .orElse(null);
            if (series != null && series.rounds().getLast().endMicros() > manifest.timeMicros()) {
                return startArchiveRestore(
                        location,
                        request,
                        series.backupName(),
                        series.rounds().getLast().endMicros());
            }
            RestorePlan plan = new RestorePlan(manifest.schema(), options);
            if (!request.verifyOnly()) {
                ClusterMetadata metadata = metadataAccess.readLatest();
                Schema newSchema = plan.checkConflicts(metadata.schema());
                RestoreLimits.checkLimits(metadata.schema(), newSchema);
                String refusal = metadata.features().findRefusal(newSchema);
                if (refusal != null) {
                    throw new AdminException(HTTP_CONFLICT, refusal);
                }
            }
        } catch (BackupException exception) {
            throw new AdminException(HTTP_CONFLICT, String.valueOf(exception.getMessage()));
        }
        return startJob(JobKind.RESTORE, options, request.verifyOnly());
    }

    private JobStatus startRestoreAtTime(String location, BackupRequest request, Instant time) {
        long timeMicros = TimeUnit.MICROSECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
        RestorableTimes times = readRestorableTimes(location);
        String name = times.findBackupName(timeMicros, createLossFilter(location))
                .orElseThrow(() -> new AdminException(
                        HTTP_NOT_FOUND,
                        time + " is outside the archive at " + location + "; "
                                + times.mapSeries(createLossFilter(location)).describeIntervals()));
        return startArchiveRestore(location, request, name, timeMicros);
    }

    /** Only the job finds the schema of {@code timeMicros}, so it checks for conflicts in its first phase. */
    private JobStatus startArchiveRestore(String location, BackupRequest request, String name, long timeMicros) {
        return startJob(
                JobKind.RESTORE,
                new BackupOptions(
                        location, name, request.table(), request.targetTable(), request.skipViews(), timeMicros, 0),
                request.verifyOnly());
    }

    private UnaryOperator<ArchiveSeries> createLossFilter(String location) {
        return series -> awaitStorage(series.excludeIncompleteRounds(storage, location));
    }

    private RestorableTimes readRestorableTimes(String location) {
        List<ArchiveSeries> series = new ArrayList<>();
        listBackupNames(location).stream()
                .gather(Gatherers.windowFixed(MAX_PARALLEL_LISTINGS))
                .forEach(names -> series.addAll(awaitStorage(Steps.collectResults(names.stream()
                        .map(name -> ArchiveSeries.listRounds(storage, location, name))
                        .toList()))));
        return new RestorableTimes(series);
    }

    private static Instant parseTime(String text) {
        try {
            return Instant.parse(text);
        } catch (DateTimeParseException _) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "at must be latest or an ISO 8601 time such as 2027-01-08T14:30:00Z, got " + text);
        }
    }

    static String parseLocation(@Nullable String text) {
        String location = text == null ? "" : text.replaceFirst("/$", "");
        if (!LOCATION.matcher(location).matches()) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "location must be an absolute directory, or s3://BUCKET/PREFIX without credentials or a query");
        }
        return location;
    }

    static void checkTargetTable(@Nullable String table, @Nullable String name) {
        if (name != null && table == null) {
            throw new AdminException(HTTP_BAD_REQUEST, "target_table needs the field table");
        }
        if (name != null && (!TABLE_NAME.matcher(name).matches() || name.matches("system(_\\w+)?\\..*"))) {
            throw new AdminException(
                    HTTP_BAD_REQUEST, "target_table must be KEYSPACE.TABLE outside the system keyspaces, got " + name);
        }
    }

    private String findBackupName(String location, @Nullable String requestedName) {
        List<String> names = listBackupNames(location);
        if (names.isEmpty()) {
            throw new AdminException(HTTP_NOT_FOUND, location + " holds no complete backup");
        }
        if (requestedName != null && !names.contains(requestedName)) {
            throw new AdminException(
                    HTTP_NOT_FOUND, location + " has no backup " + requestedName + "; its backups are " + names);
        }
        return requestedName == null ? names.getLast() : requestedName;
    }

    private List<String> listBackupNames(String location) {
        return Manifest.listBackupNames(awaitStorage(storage.listFiles(location, Manifest.DIRECTORY)));
    }

    private JobStatus startJob(JobKind kind, BackupOptions options, boolean isDryRun) {
        var command = new MetadataCommand.StartJob(createSpecification(kind, options, isDryRun));
        return jobs.getJob(metadataAccess.submitCommand(command).jobId());
    }

    private JobSpecification createSpecification(JobKind kind, BackupOptions options, boolean isDryRun) {
        int rangeCount = metadataAccess.getLocalCopy().identity().rangeCount();
        return JobSpecification.createBackupJob(kind, rangeCount, options, isDryRun);
    }

    private static <T> T awaitStorage(CompletableFuture<T> future) {
        return awaitStep(future, "the location did not answer in time");
    }

    static <T> T awaitStep(CompletableFuture<T> future, String timeoutMessage) {
        MetadataAccess.awaitResult(future.handle((_, _) -> true), timeoutMessage);
        if (future.isCompletedExceptionally()) {
            Throwable failure = future.exceptionNow();
            boolean mayHaveTakenEffect = failure instanceof RequestException exception
                    && exception.getKind() == RequestException.Kind.TIMEOUT;
            throw new AdminException(
                    mayHaveTakenEffect ? HTTP_UNAVAILABLE : HTTP_CONFLICT,
                    String.valueOf(BackupException.fromFailure(failure).getMessage()));
        }
        return future.resultNow();
    }
}
