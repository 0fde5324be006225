package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The phases of a restore.
 *
 * <pre>
 * 0  reads and checks the whole backup and the free disk space, and changes nothing
 * 1  adds staged tables, which clients cannot see, and fills them, by a {@link BulkLoad} or through the logs
 * 2  publishes the tables and the roles in one command, which also ends the phase
 * 3  waits until all ranges have the tables, and the reachable nodes have built the views
 * </pre>
 *
 * The metadata drops the staged tables if the job fails or is cancelled.
 */
record RestorePhases(Driver driver) {
    static final int PUBLISH_PHASE = 2;

    private static final long BUILD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    CompletableFuture<?> runPhase() {
        return RestoreSource.readSource(driver).thenCompose(source -> {
            RestorePlan plan = new RestorePlan(source.schema(), driver.getOptions());
            return switch (driver.job().phase()) {
                case 0 -> verifyRanges(source, plan);
                case 1 -> loadRanges(source, plan);
                case PUBLISH_PHASE -> driver.steps().repeatStep(() -> publishTables(source, plan));
                default -> awaitViews(plan);
            };
        });
    }

    private CompletableFuture<Boolean> verifyRanges(RestoreSource source, RestorePlan plan) {
        if (!source.cuts().isEmpty() && !driver.job().specification().isDryRun()) {
            // The request could not be checked against the schema of its time.
            Schema schema = driver.getMetadata().schema();
            driver.environment().restoreLimitCheck().accept(schema, plan.checkConflicts(schema));
        }
        return runTasks(
                        source,
                        range -> new Task.VerifyRange(
                                getLocation(), plan.selectTables(source.images().get(range)), source.findCut(range)))
                .thenCompose(results -> driver.job().specification().isDryRun()
                        ? CompletableFuture.completedFuture(true)
                        : new RestoreDiskGuard(driver).checkSpace(results.values()));
    }

    private CompletableFuture<Boolean> loadRanges(RestoreSource source, RestorePlan plan) {
        boolean isBulkLoad =
                BulkLoad.isApplicable(driver.getMetadata(), source.images().size());
        return changeSchema(schema -> {
                    plan.checkConflicts(schema);
                    return plan.stageTables(schema, driver.job().id(), source.hashCuts(), isBulkLoad);
                })
                .thenCompose(_ -> driver.refreshMetadata())
                .thenCompose(metadata -> {
                    RestorePlan.checkCutHash(metadata.schema(), driver.job().id(), source.hashCuts());
                    List<Task.SourceRange> sources = IntStream.range(
                                    0, source.images().size())
                            .mapToObj(range -> new Task.SourceRange(
                                    plan.selectTables(source.images().get(range)), source.findCut(range)))
                            .toList();
                    return new RestoreDiskGuard(driver).monitorLoad(loadTables(sources, metadata.schema()));
                });
    }

    private CompletableFuture<Boolean> loadTables(List<Task.SourceRange> sources, Schema schema) {
        if (!RestorePlan.isBulkLoad(schema, driver.job().id())) {

            return loadThroughLogs(driver, sources, schema, false);
        }
        Map<Integer, Integer> tableIds =
                RestorePlan.findStagedTableIds(schema, driver.job().id());
        return new BulkLoad(driver, getLocation(), sources, tableIds, schema.version(), true)
                .loadRanges()
                .thenCompose(hasOmittedRows -> hasOmittedRows
                        ? loadThroughLogs(driver.withSeparateProgress(), sources, schema, true)
                        : CompletableFuture.completedFuture(true));
    }

    private CompletableFuture<Boolean> loadThroughLogs(
            Driver loadDriver, List<Task.SourceRange> sources, Schema schema, boolean isEditedOnly) {
        Map<Integer, Integer> tableIds =
                RestorePlan.findStagedTableIds(schema, driver.job().id());
        IntFunction<Task> taskFactory = range -> new Task.LoadRange(
                driver.job().id(),
                getLocation(),
                sources.get(range).image(),
                sources.get(range).cut(),
                tableIds,
                schema.version(),
                isEditedOnly);
        return new RangeTasks(loadDriver, sources.size(), _ -> driver.listReachableMembers(), taskFactory, true)
                .runTasks()
                .thenApply(_ -> true);
    }

    /** Yields whether a concurrent schema change requires another attempt. */
    private CompletableFuture<Boolean> publishTables(RestoreSource source, RestorePlan plan) {
        return driver.refreshMetadata().thenCompose(metadata -> {
            RestorePlan.checkCutHash(metadata.schema(), driver.job().id(), source.hashCuts());
            long oldVersion = metadata.schema().version();
            Schema schema = plan.publishTables(metadata.schema(), driver.job().id());
            if (schema.version() == oldVersion) {
                return CompletableFuture.completedFuture(false);
            }
            var command = new MetadataCommand.PublishRestore(
                    driver.job().id(),
                    new MetadataCommand.UpdateSchema(oldVersion, schema),
                    driver.getOptions().table() == null ? source.listRoles(metadata.schema(), schema) : List.of());
            return driver.steps()
                    .awaitResult(driver.getDatabase().submitRoleCommand(command))
                    .thenCompose(result -> driver.refreshMetadata().thenApply(newMetadata -> {
                        if (!result.isAccepted() && newMetadata.schema().version() == oldVersion) {
                            throw BackupException.createInvalid(result.message());
                        }
                        return !result.isAccepted();
                    }));
        });
    }

    private CompletableFuture<Boolean> awaitViews(RestorePlan plan) {
        return driver.steps()
                .awaitResult(driver.getDatabase().awaitSchemaInAllRanges())
                .thenCompose(_ -> driver.steps()
                        .repeatStep(() -> driver.steps()
                                .awaitDelay(BUILD_POLL_NANOS)
                                .thenApply(_ -> isBuilding(plan)
                                        || plan.hasStalenessDecrease(
                                                driver.getMetadata().schema()))));
    }

    private boolean isBuilding(RestorePlan plan) {
        ClusterMetadata metadata = driver.getMetadata();
        List<Integer> viewIds = plan.listRestoredViews(metadata.schema()).stream()
                .map(Table::id)
                .toList();
        return metadata.jobs().stream()
                .anyMatch(job -> job.getKind() == JobKind.BUILD
                        && !job.state().isTerminal()
                        && viewIds.contains(job.specification().viewId())
                        && !isBuiltOnReachableMembers(job, metadata));
    }

    /** The job {@code build} also waits for members that are down, but its view answers without them. */
    private boolean isBuiltOnReachableMembers(Job build, ClusterMetadata metadata) {
        List<Long> nodeIds = driver.listReachableMembers();
        return nodeIds.stream().allMatch(build::isPhaseFinishedBy)
                && metadata.ranges().stream()
                        .allMatch(range -> range.replicas().stream().anyMatch(nodeIds::contains));
    }

    private CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
        return driver.steps().awaitResult(driver.getDatabase().changeSchema(change));
    }

    private CompletableFuture<Map<Integer, TaskResult>> runTasks(RestoreSource source, IntFunction<Task> taskFactory) {
        return new RangeTasks(driver, source.images().size(), _ -> driver.listReachableMembers(), taskFactory, true)
                .scaleWithShards(driver.environment().runtime().shardCount())
                .runTasks();
    }

    private String getLocation() {
        return driver.getOptions().location();
    }
}
