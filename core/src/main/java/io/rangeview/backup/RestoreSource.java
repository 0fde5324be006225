package io.rangeview.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.task.Task;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Schema;
import io.rangeview.table.row.Hashes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state that a restore creates: a backup, or a backup and its archive up to a time. See journal/design/point-in-time-restore.md.
 *
 * <p>Each range contributes its entries up to that time. Those can include a part of a transaction whose other parts came later. So all
 * ranges add the parts of the transactions up to the latest such transaction's time, and repeat that until it no longer rises. A transaction
 * whose time is far after the requested one, because the clocks were set back, raises no bound, and is selected by its exact time.
 *
 * @param images by range index of the backup
 * @param cuts likewise, or empty for the backup alone
 */
public record RestoreSource(Schema schema, List<Role> roles, List<RangeImage> images, List<RangeCut> cuts) {
    private static final int MAX_CUT_ITERATIONS = 32;

    /** The transactions of a cut, as in {@link Task.FindCut}. */
    private record Selection(
            long transactionMicros, @Nullable SortedSet<Long> outlierMicros, boolean followsClockStep) {
        static Selection createEmpty(Driver driver) {
            boolean hasOutliers = driver.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY;
            return new Selection(0, hasOutliers ? new TreeSet<>() : null, false);
        }

        /** @param arePrefixes whether {@code cuts} have only the entries up to the requested time */
        Selection addTransactions(List<RangeCut> cuts, boolean arePrefixes) {
            long maxMicros = transactionMicros;
            SortedSet<Long> outliers = outlierMicros == null ? null : new TreeSet<>(outlierMicros);
            for (RangeCut cut : cuts) {
                maxMicros = Math.max(maxMicros, cut.maxTransactionMicros());
                if (outliers != null) {
                    outliers.addAll(requireNonNull(cut.outlierMicros()));
                    RangeCut.checkOutlierCount(outliers.size());
                }
            }
            return new Selection(
                    maxMicros, outliers, arePrefixes ? outliers != null && !outliers.isEmpty() : followsClockStep);
        }

        /** Returns the round that has all parts of these transactions, or null. */
        ArchiveSeries.@Nullable RoundName findRound(ArchiveSeries series, long timeMicros) {
            ArchiveSeries.RoundName round = series.findRound(Math.max(timeMicros, transactionMicros));
            if (round == null || outlierMicros == null || outlierMicros.isEmpty()) {
                return round;
            }
            ArchiveSeries.RoundName laterRound = series.findRound(Math.max(outlierMicros.last(), transactionMicros));
            // The cluster time may take years to reach such a transaction again.
            return laterRound == null && followsClockStep ? series.rounds().getLast() : laterRound;
        }
    }

    /** The files that it reads never change, so every phase gets the same result, unless nodes of another release select the entries. */
    public static CompletableFuture<RestoreSource> readSource(Driver driver) {
        return readSource(driver, _ -> ArchiveSegment.START_ID);
    }

    /**
     * @param appliedSegmentIds by range, as in {@link Task.FindCut}. The result can have the backup's schema instead of one that those segments have
     */
    public static CompletableFuture<RestoreSource> readSource(Driver driver, IntToLongFunction appliedSegmentIds) {
        BackupOptions options = driver.getOptions();
        return driver.readManifest(options.backupName())
                .thenCompose(manifest -> options.restoreTimeMicros() == 0
                        ? completedFuture(
                                new RestoreSource(manifest.schema(), manifest.roles(), manifest.ranges(), List.of()))
                        : driver.listRounds(options.backupName())
                                .thenCompose(series -> findCuts(
                                        driver,
                                        manifest,
                                        series,
                                        appliedSegmentIds,
                                        Selection.createEmpty(driver),
                                        1)));
    }

    /** Identifies the selected entries and the schema. It is null for a backup alone. */
    @Nullable
    String hashCuts() {
        long hash = schema.version();
        for (RangeCut cut : cuts) {
            hash = Hashes.combine(hash, cut.prefixIndex());
            for (long index : cut.laterIndexes()) {
                hash = Hashes.combine(hash, index);
            }
        }
        return cuts.isEmpty() ? null : Long.toHexString(hash);
    }

    @Nullable
    RangeCut findCut(int range) {
        return cuts.isEmpty() ? null : cuts.get(range);
    }

    /**
     * Keeps a grant only on what the restore brings: a keyspace of the backup, or a table or view that it adds to {@code oldSchema}.
     * Any other would apply to an unrelated resource of the same name, now or later.
     */
    List<Role> listRoles(Schema oldSchema, Schema restoredSchema) {
        return roles.stream()
                .map(role -> role.withSuspension(false)
                        .withGrants(role.grants().stream()
                                .filter(grant -> grant.hasResourceIn(schema))
                                .map(HiddenKeyspace::renameGrant)
                                .filter(grant -> grant.table() == null
                                        || (grant.hasResourceIn(restoredSchema) && !grant.hasResourceIn(oldSchema)))
                                .toList()))
                .toList();
    }

    private static CompletableFuture<RestoreSource> findCuts(
            Driver driver,
            Manifest manifest,
            ArchiveSeries series,
            IntToLongFunction appliedSegmentIds,
            Selection selection,
            int iteration) {
        long timeMicros = driver.getOptions().restoreTimeMicros();
        Instant time = Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
        if (selection.transactionMicros() > timeMicros + RangeCut.MAX_PREPARE_DELAY_MICROS) {
            throw BackupException.createInvalid(
                    "the state at " + time + " includes a logged batch with a later cluster time;"
                            + " run upgrade --finalize, or choose another time");
        }
        ArchiveSeries.RoundName roundName =
                timeMicros < manifest.timeMicros() ? null : selection.findRound(series, timeMicros);
        if (roundName == null || iteration > MAX_CUT_ITERATIONS) {
            throw BackupException.createInvalid("the archive does not hold "
                    + (iteration == 1 ? "the changes up to " : "all logged batches that ran at ")
                    + time + RangeCut.EARLIER_TIME_ADVICE);
        }
        return driver.readJsonFile(roundName.getFileName(series.backupName()), ArchiveSeries.Round.class)
                .thenCompose(round -> runCutTasks(driver, round, appliedSegmentIds, selection)
                        .thenCompose(cuts -> {
                            Selection newSelection = selection.addTransactions(cuts, iteration == 1);
                            return !newSelection.equals(selection)
                                    ? findCuts(driver, manifest, series, appliedSegmentIds, newSelection, iteration + 1)
                                    : readSchema(driver, manifest, cuts)
                                            .thenCombine(
                                                    readRoles(driver, round),
                                                    (schema, roles) ->
                                                            new RestoreSource(schema, roles, manifest.ranges(), cuts));
                        }));
    }

    private static CompletableFuture<List<RangeCut>> runCutTasks(
            Driver driver, ArchiveSeries.Round round, IntToLongFunction appliedSegmentIds, Selection selection) {
        BackupOptions options = driver.getOptions();
        return new RangeTasks(
                        driver.withSeparateProgress(),
                        round.cursors().size(),
                        _ -> driver.listReachableMembers(),
                        range -> new Task.FindCut(
                                options.location(),
                                ArchiveSeries.getRangeDirectory(options.backupName(), range),
                                round.cursors().get(range).lastSegment(),
                                options.restoreTimeMicros(),
                                selection.transactionMicros(),
                                selection.outlierMicros(),
                                selection.followsClockStep(),
                                appliedSegmentIds.applyAsLong(range)),
                        true)
                .runTasks()
                .thenApply(results -> results.values().stream()
                        .map(result -> requireNonNull(result.cut()))
                        .toList());
    }

    /** The latest schema fits the rows of all ranges, because ids of tables and columns are never reused. */
    private static CompletableFuture<Schema> readSchema(Driver driver, Manifest manifest, List<RangeCut> cuts) {
        RangeCut cut = Collections.max(cuts, Comparator.comparingLong(RangeCut::schemaVersion));
        String name = cut.schemaFileName();
        if (name == null || cut.schemaVersion() <= manifest.schema().version()) {
            return completedFuture(manifest.schema());
        }
        return driver.readArchivedSchema(name, cut.schemaVersion());
    }

    private static CompletableFuture<List<Role>> readRoles(Driver driver, ArchiveSeries.Round round) {
        BackupOptions options = driver.getOptions();
        String name = ArchiveSeries.getRoleFileName(options.backupName(), round.roleVersion());
        return driver.readJsonFile(name, RoleHistory.Snapshot.class).thenApply(snapshot -> {
            List<Role> roles = options.table() == null ? snapshot.findRoles(options.restoreTimeMicros()) : List.of();
            if (roles == null) {
                long gapEndMillis = snapshot.history()
                        .findGapEndMillis(options.restoreTimeMicros())
                        .orElseThrow();
                throw BackupException.createInvalid("the archive does not hold the roles of "
                        + Instant.EPOCH.plus(options.restoreTimeMicros(), ChronoUnit.MICROS)
                        + (gapEndMillis == RoleHistory.UNKNOWN_MILLIS
                                ? "; choose a later time"
                                : "; choose a time after " + Instant.ofEpochMilli(gapEndMillis))
                        + ", or restore each table with --table");
            }
            return roles;
        });
    }
}
