package io.rangeview.cli.chaos;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.BackupStatus;
import io.rangeview.bench.checker.RestoreChecker;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.RestoredTables;
import io.rangeview.cli.client.CqlSessions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a continuous backup during the faults. It then restores random times, and compares the rows with the workload's record of each. */
final class ArchiveCheck implements AutoCloseable {
    private static final int RESTORE_COUNT = 4;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(700);

    /** Covers the difference between this machine's clock and the cluster time of its nodes. */
    static final Duration CLOCK_MARGIN = Duration.ofMillis(50);

    private final ChaosCluster cluster;
    private final Path location;
    private final WriteRecord record;
    private final Timeline timeline;
    private final ViewAbsences viewAbsences;
    private final SplittableRandom random;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

    /** A uniform sample of the run's times, and at {@link #RESTORE_COUNT} the last time at which a view was absent. */
    private final Map<Integer, Sample> samplesByIndex = new ConcurrentSkipListMap<>();

    private int candidateCount;
    private @Nullable BatchLoad batchLoad;

    private record Sample(Instant time, RestoreChecker checker) {}

    ArchiveCheck(
            ChaosCluster cluster,
            Path location,
            WriteRecord record,
            Timeline timeline,
            ViewAbsences viewAbsences,
            long seed) {
        this.cluster = cluster;
        this.location = location.toAbsolutePath();
        this.record = record;
        this.timeline = timeline;
        this.viewAbsences = viewAbsences;
        this.random = new SplittableRandom(seed);
    }

    void startArchive(ConnectionOptions connection, WorkloadOptions options) throws InterruptedException {
        batchLoad = new BatchLoad(openSession(connection), options.keyspace());
        batchLoad.startRequests();
        cluster.createClient()
                .connectToLiveNode()
                .startBackup(BackupRequest.createForBackup(location.toString(), true, 0));
        waitUntilArchived();
        viewAbsences.setAbsenceListener(() -> samplesByIndex.put(RESTORE_COUNT, takeSample()));
        long intervalMillis = SAMPLE_INTERVAL.toMillis();
        var _ = sampler.scheduleWithFixedDelay(this::sampleTime, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Replaces the workload's keyspace. No fault of a run justifies a gap, because each leaves an intact majority. */
    void checkRestores(ConnectionOptions connection, WorkloadOptions options) throws IOException, InterruptedException {
        close();
        waitUntilArchived();
        for (Sample sample : samplesByIndex.values()) {
            try (CqlSession session = openSession(connection)) {
                session.execute("DROP KEYSPACE " + options.keyspace());
            }
            BackupRequest request =
                    BackupRequest.ofLocation(location.toString()).withTime(sample.time());
            new Repairs(cluster, timeline)
                    .waitUntilDone(cluster.createClient().connectToLiveNode().startRestore(request));
            cluster.waitUntilSettled();
            timeline.recordEvent("restored " + sample.time() + ": "
                    + RestoredTables.checkTables(
                            connection, options, sample.checker(), checkViews(connection, options, sample.time())));
            checkBatches(connection, sample.time());
            if (sample.checker().getViolations().totalCount() > 0) {
                throw timeline.recordFailure(
                        Promise.P1,
                        "the restore of " + sample.time() + " has "
                                + sample.checker().getViolations().examples());
            }
        }
    }

    @Override
    public void close() {
        sampler.close();
        if (batchLoad != null) {
            batchLoad.close();
        }
    }

    /** Returns the restored views. */
    private List<ShipmentView> checkViews(ConnectionOptions connection, WorkloadOptions options, Instant time) {
        try (CqlSession session = openSession(connection)) {
            List<String> names = session.execute(
                            "SELECT view_name FROM system_schema.views WHERE keyspace_name = ?", options.keyspace())
                    .map(row -> requireNonNull(row.getString(0)))
                    .all();
            List<ShipmentView> views = Stream.of(ShipmentView.values())
                    .filter(view -> names.contains(view.getTableName()))
                    .toList();
            if (!Stream.of(ShipmentView.values())
                    .allMatch(view -> viewAbsences.allowsState(view, time, views.contains(view)))) {
                throw timeline.recordFailure(Promise.P1, "the restore of " + time + " has the views " + names);
            }
            return views;
        }
    }

    private void checkBatches(ConnectionOptions connection, Instant time) {
        try (CqlSession session = openSession(connection)) {
            Optional<String> violation = requireNonNull(batchLoad).findViolation(session, time);
            if (violation.isPresent()) {
                throw timeline.recordFailure(Promise.P1, "the restore of " + time + " has " + violation.get());
            }
        }
    }

    private static CqlSession openSession(ConnectionOptions connection) {
        return CqlSessions.openSession(connection.contactPoints(), null, ChaosCluster.STEP_TIMEOUT, null);
    }

    private void sampleTime() {
        int index = candidateCount < RESTORE_COUNT ? candidateCount : random.nextInt(candidateCount + 1);
        candidateCount++;
        if (index < RESTORE_COUNT) {
            samplesByIndex.put(index, takeSample());
        }
    }

    private Sample takeSample() {
        var checker = new RestoreChecker(record);
        Instant time = Instant.now().plus(CLOCK_MARGIN);
        while (Instant.now().isBefore(time.plus(CLOCK_MARGIN))) {
            LockSupport.parkNanos(CLOCK_MARGIN.toNanos());
        }
        checker.recordBackupEnd();
        return new Sample(time, checker);
    }

    private void waitUntilArchived() throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        cluster.waitForStatus("the archive is current", status -> {
            BackupStatus.Archive archive = requireNonNull(status.backup()).archive();
            return archive != null && archive.endTimeMillis() >= nowMillis
                    ? Optional.empty()
                    : Optional.of(String.valueOf(archive));
        });
    }
}
