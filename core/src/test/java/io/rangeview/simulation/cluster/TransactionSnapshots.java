package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.serializability.TransactionTables.KEYSPACE;
import static io.rangeview.simulation.serializability.TransactionTables.ROUTE_COUNT;
import static io.rangeview.simulation.serializability.TransactionTables.STOP_COUNT;
import static io.rangeview.simulation.serializability.TransactionTables.TABLE_COUNT;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.request.ReadRequest;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.serializability.RowId;
import io.rangeview.simulation.serializability.Transaction;
import io.rangeview.simulation.serializability.TransactionHistory;
import io.rangeview.simulation.serializability.TransactionTables;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.read.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Adds whole copies of the {@link TransactionTables} to their history: the stored rows at the end, and backups. */
final class TransactionSnapshots {
    private static final int MAX_BACKUP_COUNT = 2;
    private static final int RESTORED_TIME_COUNT = 3;
    private static final int RESTORED_EARLIER_TIME_COUNT = 2;

    /** A restored time can include a later write that precedes one of its batches. */
    private static final long MAX_PREPARE_DELAY_NANOS = 250_000_000;

    private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(3);

    /** @param jobId 0 until the job is acknowledged */
    private record Backup(String name, long startNanos, AtomicLong jobId) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final TransactionHistory history;
    private final boolean isArchived;
    private final List<Backup> backups = new ArrayList<>();

    TransactionSnapshots(SimulatedCluster cluster, TransactionHistory history, boolean isArchived) {
        this.isArchived = isArchived;
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.history = history;
    }

    void startBackup(Machine machine) {
        cluster.getBackupStorage().reserveLocation(cluster.getShape().identity().clusterId());
        if (isArchived) {
            startArchive(machine);
            return;
        }
        if (backups.size() < MAX_BACKUP_COUNT && !cluster.getLatestMetadata().hasUnfinishedJob(JobKind.BACKUP)) {
            String name = "backup" + backups.size();
            var options = new BackupOptions("/backups", name, null, null, false);
            backups.add(new Backup(name, simulator.getNowNanos(), startJob(machine, JobKind.BACKUP, options)));
        }
    }

    void addStoredRows() {
        addTables("t", "the stored rows", simulator.getNowNanos(), simulator.getNowNanos());
    }

    /** Restores each finished backup into tables of its own. */
    void addBackups() {
        if (isArchived) {
            addArchivedTimes();
        }
        for (Backup backup : backups) {
            Job job = cluster.getLatestMetadata().findJob(backup.jobId().get());
            if (job == null || job.state() != JobState.DONE || cluster.wasDamagedSince(backup.startNanos())) {
                continue;
            }
            for (int index = 0; index < TABLE_COUNT; index++) {
                restoreTable(new BackupOptions(
                        "/backups",
                        backup.name(),
                        KEYSPACE + ".t" + index,
                        KEYSPACE + "." + backup.name() + index,
                        true));
            }
            cluster.countEvent("checked_backup");
            history.addSnapshot(addTables(backup.name(), backup.name(), backup.startNanos(), simulator.getNowNanos()));
        }
    }

    private void startArchive(Machine machine) {
        startJob(machine, JobKind.ARCHIVE, BackupOptions.createForBackup("/backups", "", 0));
    }

    private void addArchivedTimes() {
        long endMicros = SimulatedClock.START_WALL_CLOCK_MICROS + simulator.getNowNanos() / 1000;
        simulator.waitUntil("the archive is current", RESTORE_TIMEOUT, () -> {
            Job job = cluster.getLatestMetadata().findArchiveJob();
            return job == null || ArchiveProgress.fromJob(job).endMicros() > endMicros + ClusterClock.TOLERANCE_MICROS;
        });
        // The time of a part is likely to divide its transaction.
        restoreCandidateTimes(
                change -> change instanceof ArchivedChange.TransactionPart, 0, RESTORED_TIME_COUNT, "time");
        // A part that waits follows the other kinds, so their times come just after the cut.
        restoreCandidateTimes(
                change -> !(change instanceof ArchivedChange.TransactionPart
                        || change instanceof ArchivedChange.RowVersion),
                -1,
                RESTORED_EARLIER_TIME_COUNT,
                "earlier");
    }

    private void restoreCandidateTimes(
            Predicate<ArchivedChange> isCandidate, long offsetMicros, int timeCount, String namePrefix) {
        List<Map.Entry<String, Long>> candidates = new ArrayList<>();
        for (String backupName : Manifest.listBackupNames(
                awaitStorage(cluster.getBackupStorage().listFiles("/backups", Manifest.DIRECTORY)))) {
            ArchiveSeries series =
                    awaitStorage(ArchiveSeries.listRounds(cluster.getBackupStorage(), "/backups", backupName));
            cluster.getBackupStorage().getFiles().entrySet().stream()
                    .filter(file -> file.getKey().startsWith("changes/" + backupName))
                    .flatMap(file -> ArchiveSegment.decodeFile(file.getKey(), file.getValue()).stream())
                    .filter(element -> isCandidate.test(element.change()))
                    .map(element -> element.timeMicros() + offsetMicros)
                    .filter(micros -> series.findRound(micros) != null
                            && series.findRound(micros + ClusterClock.TOLERANCE_MICROS) != null)
                    .forEach(micros -> candidates.add(Map.entry(backupName, micros)));
        }
        for (int count = 0; count < timeCount && !candidates.isEmpty() && !cluster.wasDamagedSince(1); count++) {
            Map.Entry<String, Long> candidate =
                    candidates.get(simulator.getRandom().nextInt(candidates.size()));
            addArchivedTime(candidate.getKey(), candidate.getValue(), namePrefix + count);
        }
    }

    private void addArchivedTime(String backupName, long timeMicros, String namePrefix) {
        for (int index = 0; index < TABLE_COUNT; index++) {
            restoreTable(new BackupOptions(
                    "/backups",
                    backupName,
                    KEYSPACE + ".t" + index,
                    KEYSPACE + "." + namePrefix + index,
                    true,
                    timeMicros,
                    0));
        }
        long timeNanos = 1000 * (timeMicros - SimulatedClock.START_WALL_CLOCK_MICROS);
        long errorNanos = 1000 * cluster.getClockFaults().getAllowedErrorMicros();
        cluster.countEvent("checked_archived_time");
        history.addSnapshot(addTables(
                namePrefix,
                "the archive at " + timeNanos / 1e9 + " s",
                timeNanos - errorNanos,
                timeNanos + MAX_PREPARE_DELAY_NANOS + 3 * errorNanos));
    }

    private <T> T awaitStorage(CompletableFuture<T> call) {
        simulator.waitUntil("the location answers", RESTORE_TIMEOUT, call::isDone);
        return call.join();
    }

    private void restoreTable(BackupOptions options) {
        AtomicLong jobId = startJob(cluster.drawMachine(), JobKind.RESTORE, options);
        simulator.waitUntil("the restore of " + options.targetTable() + " ends", RESTORE_TIMEOUT, () -> {
            Job job = cluster.getLatestMetadata().findJob(jobId.get());
            if (job != null && job.state() == JobState.FAILED) {
                throw new AssertionError("the restore of " + options.targetTable() + " failed: " + job.failure());
            }
            return job != null && job.state() == JobState.DONE;
        });
        // Followers apply the last rows.
        simulator.runFor(Duration.ofSeconds(1));
    }

    private AtomicLong startJob(Machine machine, JobKind kind, BackupOptions options) {
        cluster.logEvent("request " + kind + " " + options);
        var specification = JobSpecification.createBackupJob(
                kind, cluster.getShape().identity().rangeCount(), options, false);
        AtomicLong jobId = new AtomicLong();
        machine.callNode(node -> node.getMetadataService()
                .submit(new MetadataCommand.StartJob(specification))
                .thenAccept(result -> jobId.set(result.jobId())));
        return jobId;
    }

    /** Returns the reader of each row. The rows of a partition share one. */
    private Map<RowId, Transaction> addTables(String namePrefix, String description, long startNanos, long endNanos) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        Map<RowId, Transaction> readersByRow = new LinkedHashMap<>();
        for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
            Table table = metadata.schema().findTable(KEYSPACE, namePrefix + tableIndex);
            for (int route = 0; route < ROUTE_COUNT; route++) {
                RowId partition = new RowId(tableIndex, route, 0);
                Transaction reader = history.addReader(description, startNanos, endNanos);
                Map<RowId, List<Integer>> writersByRow = readPartition(metadata, table, partition);
                for (int stop = RowId.STATIC_STOP; stop < STOP_COUNT; stop++) {
                    RowId row = partition.withStop(stop);
                    history.addRow(reader, row, writersByRow.getOrDefault(row, List.of()));
                    readersByRow.put(row, reader);
                }
            }
        }
        return readersByRow;
    }

    private Map<RowId, List<Integer>> readPartition(ClusterMetadata metadata, Table table, RowId partition) {
        byte[] prefix = RowKeys.encodePartitionPrefix(table, TransactionTables.encodeKey(partition.route()));
        int range = metadata.getLayout().getRange(RowKeys.getToken(prefix));
        StoreReader store = StoredRows.getStore(
                StoredRows.findHolders(cluster, metadata, range).getFirst(), false);
        ReadRequest request = TransactionTables.createRead(table, 0, KeyRange.ofPrefix(prefix));
        return TransactionTables.decodeWriters(
                partition.tableIndex(),
                TransactionTables.splitRows(request, RowReader.readRows(store, request, List.of())));
    }
}
