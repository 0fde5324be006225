package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.ViewCut;
import io.rangeview.coordinator.scan.ScanTable;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.CutKeys;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.request.WriteKind;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A database on one {@link AppliedRange}. Reads and writes complete in random order when the test calls {@link #runPendingTasks},
 * and reads are short.
 */
final class InMemoryDatabase implements Database {
    private final MemoryAccounts memory =
            new MemoryAccounts(Runtime.getRuntime().maxMemory() / 9 * 5, 1);
    private static final ClusterIdentity IDENTITY = new ClusterIdentity(new UUID(0, 0), "test", 64, 1, 1);

    final List<PartitionWrite> writes = new ArrayList<>();
    final List<List<PartitionWrite>> loggedBatches = new ArrayList<>();
    final List<ReadRequest> reads = new ArrayList<>();
    final List<MetadataCommand> roleCommands = new ArrayList<>();

    /** Maps a {@link PartitionWrite} or {@link ReadRequest} to the kind of its failure, or to null. */
    Function<Object, RequestException.Kind> failureRule = _ -> null;

    /** Runs after each read, before its future completes. */
    Runnable readListener = () -> {};

    List<String> readWarnings = List.of();
    final List<String> awaitedViewNames = new ArrayList<>();

    private final List<Runnable> scheduledTasks = new ArrayList<>();

    private List<Job> jobs = List.of();
    int maxRowsPerRead = 3;
    Instant clusterTime = QueryFixture.NOW;
    long readResultBytes;
    int maxPendingCount;
    int refreshCount;
    int checkCount;
    int schemaBarrierCount;
    boolean isMetadataGroupDown;
    boolean areRolesConfirmed = true;

    /** Roles that a peer has sent ahead of this node's metadata, if not null. */
    List<Role> leasedRoles;

    boolean canConfirmRoles = true;
    boolean supportsViewCuts = true;
    boolean isScanTableDown;

    /** Whether cuts list their key changes, which must be those of a view without buckets. */
    boolean hasKeyHistory;

    /** Whether only a serial cut lists them, as on a replica that may lag behind the earlier cut. */
    boolean mayReplicasLag;

    /** The calls that can need a memory reservation. */
    int fullChangeListCount;

    boolean isClockSynchronized = true;
    long timeUncertaintyMicros;

    private final ScanTable scans = new ScanTable();
    private final AppliedRange range = new AppliedRange();
    private final Map<String, Role> roles = new TreeMap<>();
    private final List<Runnable> pendingTasks = new ArrayList<>();
    private final Random random = new Random(1);
    private Schema schema = Schema.EMPTY;
    private ClusterMetadata localMetadata = ClusterMetadata.createEmpty(IDENTITY);

    /** Makes this node's copy lag behind the cluster until the next refresh. */
    void setLocalMetadata(ClusterMetadata metadata) {
        localMetadata = metadata;
    }

    long getViewDeltaCount() {
        return range.getViewDeltaCount();
    }

    int getSnapshotCount() {
        return range.getSnapshotCount();
    }

    void applyWrite(PartitionWrite write) {
        range.applyWrite(WriteKind.PLAIN, write);
    }

    /** Moves the clock by which values expire. */
    void advanceTime(Duration duration) {
        range.advanceTime(duration);
    }

    void setBuildingViewIds(int... viewIds) {
        jobs = Arrays.stream(viewIds)
                .mapToObj(viewId -> new JobSpecification(JobKind.BUILD, viewId, 0, 0, false))
                .map(build -> new Job(
                        build.viewId(), build, false, JobState.RUNNING, 0, Map.of(), 0, 0, JobTotals.ZERO, null))
                .toList();
        publishMetadata();
    }

    /** Runs the tasks of {@link #scheduleTask} without their delays. */
    void runScheduledTasks() {
        while (!scheduledTasks.isEmpty()) {
            scheduledTasks.removeFirst().run();
        }
    }

    void runPendingTasks() {
        while (!pendingTasks.isEmpty()) {
            pendingTasks.remove(random.nextInt(pendingTasks.size())).run();
        }
    }

    @Override
    public ClusterMetadata getMetadata() {
        return localMetadata;
    }

    @Override
    public void addMetadataListener(Executor executor, Consumer<ClusterMetadata> listener) {
        throw new UnsupportedOperationException("the query layer does not listen to metadata");
    }

    @Override
    public CompletableFuture<ClusterMetadata> refreshMetadata() {
        refreshCount++;
        return isMetadataGroupDown
                ? CompletableFuture.failedFuture(new RequestException(RequestException.Kind.TIMEOUT, "no leader"))
                : CompletableFuture.completedFuture(publishMetadata());
    }

    @Override
    public long getTimeUncertaintyMicros() {
        return timeUncertaintyMicros;
    }

    @Override
    public OptionalLong findClusterTimeMicros() {
        return isClockSynchronized ? OptionalLong.of(clusterTime.toEpochMilli() * 1000) : OptionalLong.empty();
    }

    @Override
    public CompletableFuture<Void> awaitMaxStalenessOnAllNodes(String viewName) {
        awaitedViewNames.add(viewName);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public RoleSnapshot getRoles() {
        return new RoleSnapshot(
                leasedRoles != null ? leasedRoles : localMetadata.roles(),
                areRolesConfirmed ? Duration.ofSeconds(8).toNanos() : 0);
    }

    @Override
    public CompletableFuture<Void> awaitRoleConfirmation() {
        areRolesConfirmed = canConfirmRoles;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> awaitRolesOnAllNodes() {
        return canConfirmRoles
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new RequestException(RequestException.Kind.TIMEOUT, "unconfirmed"));
    }

    @Override
    public MemoryAccounts getMemoryAccounts() {
        return memory;
    }

    @Override
    public CompletableFuture<ReadResult> readChanges(ChangeRequest request) {
        throw new UnsupportedOperationException("this fake records no changes");
    }

    @Override
    public long getLocalNodeId() {
        return 1;
    }

    @Override
    public boolean isReachable(long nodeId) {
        return true;
    }

    @Override
    public CompletableFuture<Void> write(PartitionWrite write) {
        recordWrite(write);
        return submitRequest(write, () -> {
            applyWrite(write);
            return null;
        });
    }

    @Override
    public CompletableFuture<Void> checkWrite(PartitionWrite write) {
        checkCount++;
        return submitRequest(write, () -> {
            range.applyWrite(WriteKind.CHECK, write);
            return null;
        });
    }

    @Override
    public CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
        recordWrite(write);
        return submitRequest(
                write,
                () -> ConditionResult.decode(range.applyWrite(WriteKind.CONDITIONAL, write), write.conditions()));
    }

    @Override
    public CompletableFuture<Void> writeBatch(List<PartitionWrite> batch) {
        batch.forEach(this::recordWrite);
        loggedBatches.add(batch);
        return submitRequest(batch, () -> {
            batch.forEach(part -> range.applyWrite(WriteKind.BATCH_CHECK, part));
            batch.forEach(part -> range.applyWrite(WriteKind.PLAIN, part));
            return null;
        });
    }

    @Override
    public CompletableFuture<ConditionalBatchResult> writeBatchIf(List<PartitionWrite> batch) {
        batch.forEach(this::recordWrite);
        loggedBatches.add(batch);
        return submitRequest(batch, () -> {
            SortedMap<Integer, ConditionResult> failures = new TreeMap<>();
            for (int index = 0; index < batch.size(); index++) {
                PartitionWrite test = batch.get(index).withoutOperations().withResendHash(0);
                ReadResult rows = test.conditions() == null ? null : range.applyWrite(WriteKind.CONDITIONAL, test);
                if (rows != null) {
                    failures.put(index, ConditionResult.decode(rows, test.conditions()));
                }
            }
            if (failures.isEmpty()) {
                batch.forEach(part ->
                        range.applyWrite(part.conditions() == null ? WriteKind.PLAIN : WriteKind.CONDITIONAL, part));
            }
            return new ConditionalBatchResult(failures);
        });
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        assertThat(request.keys().isEmpty()).isFalse();
        assertThat(request.rowLimit()).isPositive();
        reads.add(request);
        return submitRequest(request, () -> readRows(request));
    }

    @Override
    public boolean supportsViewCuts() {
        return supportsViewCuts;
    }

    @Override
    public CompletableFuture<ViewCut> openViewCut(ReadRequest request, List<KeyRange> keyRanges) {
        return submitRequest(keyRanges, () -> {
            Table view = getTable(request.tableId());
            CutKeys keys = CutKeys.fromPlainKeys(view, keyRanges, localMetadata.getLayout());
            return new InMemoryCut(
                    range.retainViewSnapshot(view.id()),
                    key -> ViewBuckets.findBuckets(view) != null || keys.containsKey(key),
                    request.isSerial());
        });
    }

    @Override
    public CompletableFuture<Optional<ScanTable.Response>> sendScanRequest(ScanTable.Request request) {
        return CompletableFuture.completedFuture(
                isScanTableDown
                        ? Optional.empty()
                        : Optional.of(scans.handleRequest(request, range.getNowMicros() * 1000)));
    }

    @Override
    public ViewCut findViewCut(ReadRequest request, RetainedCut cut) {
        return new InMemoryCut(cut.listIds().getFirst(), _ -> true, request.isSerial());
    }

    void loseSnapshots() {
        range.releaseAllSnapshots();
    }

    /** It expires after the default {@code max_staleness}. */
    private final class InMemoryCut implements ViewCut {
        private final SnapshotId id;
        private final Predicate<byte[]> keyFilter;
        private final boolean isSerial;

        InMemoryCut(SnapshotId id, Predicate<byte[]> keyFilter, boolean isSerial) {
            this.isSerial = isSerial;
            this.id = id;
            this.keyFilter = keyFilter;
        }

        @Override
        public CompletableFuture<ReadResult> read(ReadRequest read) {
            assertThat(read.keys().start()).matches(keyFilter);
            return InMemoryDatabase.this
                    .read(read.withSnapshots(SnapshotRetention.CUT, List.of(id)))
                    .thenApply(result -> result.withSnapshotIds(List.of()));
        }

        @Override
        public RetainedCut retainSnapshots() {
            return new RetainedCut(List.of(new RetainedCut.Member(id, new BitSet())));
        }

        @Override
        public CompletableFuture<Void> resumeSnapshots() {
            long ageMillis = (range.getNowMicros() - id.provenMicros()) / 1000;
            return range.hasSnapshot(id) && ageMillis < Schema.DEFAULT_MAX_STALENESS_MILLIS
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(RequestException.createExpiredPage());
        }

        @Override
        public CompletableFuture<Boolean> hasAllKeysOf(RetainedCut earlierCut) {
            return CompletableFuture.completedFuture(listChanges(earlierCut.getProvenMicros())
                    .filter(changes -> changes.stream().noneMatch(ViewKeyChange::isDelete))
                    .isPresent());
        }

        @Override
        public <T> CompletableFuture<Optional<T>> evaluateKeyChanges(
                RetainedCut earlierCut, long originMicros, Function<List<ViewKeyChange>, T> evaluator) {
            fullChangeListCount++;
            return CompletableFuture.completedFuture(listChanges(Math.min(originMicros, earlierCut.getProvenMicros()))
                    .map(evaluator));
        }

        @Override
        public CompletableFuture<Optional<List<ViewKeyChange>>> listChangesOfRemovedRows(
                RetainedCut earlierCut, List<Long> removedRowIds) {
            return CompletableFuture.completedFuture(listChanges(earlierCut.getProvenMicros())
                    .map(changes -> {
                        Set<Long> rowIds = new HashSet<>(removedRowIds);
                        changes.stream().filter(ViewKeyChange::isDelete).forEach(change -> rowIds.add(change.rowId()));
                        return changes.stream()
                                .filter(change -> rowIds.contains(change.rowId()))
                                .toList();
                    }));
        }

        private Optional<List<ViewKeyChange>> listChanges(long sinceMicros) {
            return hasKeyHistory && (isSerial || !mayReplicasLag)
                    ? Optional.of(range.listKeyChanges(sinceMicros))
                    : Optional.empty();
        }

        @Override
        public void close() {
            releaseSnapshots(List.of(id));
        }
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        scheduledTasks.add(task);
    }

    @Override
    public void releaseSnapshots(List<SnapshotId> snapshotIds) {
        snapshotIds.forEach(range::releaseSnapshot);
    }

    @Override
    public CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
        return submitRequest(change, () -> {
            Schema oldSchema = schema;
            schema = change.apply(oldSchema).withIndexStalenessDecreases(oldSchema);
            range.applySchema(schema);
            publishMetadata();
            return !schema.equals(oldSchema);
        });
    }

    @Override
    public CompletableFuture<Void> awaitSchemaInAllRanges() {
        schemaBarrierCount++;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<CommandResult> submitRoleCommand(MetadataCommand command) {
        if (command instanceof MetadataCommand.RunAsRole request) {
            return request.requirement().isMetBy(roles.get(request.requirement().roleName()))
                    ? submitRoleCommand(request.command())
                    : CompletableFuture.completedFuture(CommandResult.UNAUTHORIZED);
        }
        if (command instanceof MetadataCommand.RunStatement statement) {
            return submitStatement(statement);
        }
        roleCommands.add(command);
        boolean isAccepted = switch (command) {
            case MetadataCommand.CreateRole(Role role) -> roles.putIfAbsent(role.name(), role) == null;
            case MetadataCommand.AlterRole alter ->
                updateRole(
                        alter.name(),
                        role -> role.withOptions(
                                alter.passwordHash(), alter.canLogin(), alter.isSuperuser(), alter.hasLowPriority()));
            case MetadataCommand.DropRole(String name) -> roles.remove(name) != null;
            case MetadataCommand.GrantPermission(String name, Grant grant) ->
                updateGrants(name, grants -> grants.add(grant));
            case MetadataCommand.RevokePermissions revoke ->
                updateGrants(
                        revoke.roleName(),
                        grants -> revoke.permissions()
                                .forEach(permission ->
                                        grants.remove(new Grant(permission, revoke.keyspace(), revoke.table()))));
            default -> throw new IllegalArgumentException("not a role command: " + command);
        };
        publishMetadata();
        return CompletableFuture.completedFuture(
                isAccepted ? CommandResult.ACCEPTED : CommandResult.createRefusal("role command refused"));
    }

    private boolean updateGrants(String roleName, Consumer<List<Grant>> update) {
        return updateRole(roleName, role -> {
            List<Grant> grants = new ArrayList<>(role.grants());
            update.accept(grants);
            return role.withGrants(grants);
        });
    }

    private boolean updateRole(String roleName, UnaryOperator<Role> update) {
        return roles.computeIfPresent(roleName, (_, role) -> update.apply(role)) != null;
    }

    private ClusterMetadata publishMetadata() {
        localMetadata = new ClusterMetadata(
                localMetadata.version() + 1,
                IDENTITY,
                List.of(),
                List.of(),
                schema,
                jobs,
                List.copyOf(roles.values()),
                List.of(),
                JobTotals.ZERO);
        return localMetadata;
    }

    private <T> CompletableFuture<T> submitRequest(Object request, Supplier<T> action) {
        CompletableFuture<T> future = CompletableFuture.supplyAsync(
                () -> {
                    RequestException.Kind failureKind = failureRule.apply(request);
                    if (failureKind != null) {
                        throw new RequestException(failureKind, "injected failure");
                    }
                    return action.get();
                },
                pendingTasks::add);
        maxPendingCount = Math.max(maxPendingCount, pendingTasks.size());
        return future;
    }

    private Table getTable(int tableId) {
        Table table = schema.findTable(tableId);
        if (table == null) {
            throw new RequestException(RequestException.Kind.STALE_SCHEMA, "table " + tableId + " is gone");
        }
        return table;
    }

    private void recordWrite(PartitionWrite write) {
        assertThat(write.toBytes().length).isLessThanOrEqualTo(PartitionWrite.MAX_BYTES);
        writes.add(write);
    }

    private ReadResult readRows(ReadRequest request) {
        Table table = getTable(request.tableId());
        if (schema.isPlanStale(table.id(), request.schemaVersion())) {
            throw RequestException.createStaleSchema(table.id());
        }
        KeyRange keys = request.keys();
        RangeLayout layout = localMetadata.getLayout();
        KeyRange tokenRange = RowKeys.getKeyRange(table.id(), layout, layout.getRange(RowKeys.getToken(keys.start())));
        assertThat(tokenRange.intersect(keys)).isEqualTo(keys);
        ReadResult result = range.readRows(request, maxRowsPerRead, readWarnings);
        readResultBytes += result.rows().length;
        readListener.run();
        return result;
    }
}
