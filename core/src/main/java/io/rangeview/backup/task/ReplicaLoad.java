package io.rangeview.backup.task;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.apply.RowRestorer;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.replica.ReplicaLoads;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one range of this cluster from a backup, and stores them in the node's replica past the log. */
final class ReplicaLoad {
    /** For the messages and the flush of a task, so that many small ranges are paced too. */
    private static final int TASK_COST_BYTES = 256 << 10;

    private final TaskEnvironment environment;
    private final LocalReplicas replicas;
    private final Steps steps;
    private final Task.LoadReplica task;
    private final RangeLayout layout;
    private final ReaderRunner readerRunner;

    private CompletableFuture<?> previousWrite = CompletableFuture.completedFuture(true);

    /** Workers set it, one at a time. */
    private boolean hasOmittedRows;

    /** Passes a reader of {@code source} to {@code consumer}. */
    @FunctionalInterface
    interface ReaderRunner {
        CompletableFuture<TaskResult> runReader(
                Task.SourceRange source, Function<ImageReader, CompletableFuture<TaskResult>> consumer);
    }

    private record OpenLoad(ReplicaLoads.Load load, RangeSchema schema) {}

    ReplicaLoad(
            TaskEnvironment environment,
            LocalReplicas replicas,
            Steps steps,
            Task.LoadReplica task,
            ReaderRunner readerRunner) {
        this.environment = environment;
        this.replicas = replicas;
        this.steps = steps;
        this.task = task;
        this.layout = environment.database().getMetadata().getLayout();
        this.readerRunner = readerRunner;
    }

    CompletableFuture<TaskResult> loadReplica() {
        List<Integer> tableIds =
                task.stagedTableIds().values().stream().sorted().toList();
        return environment
                .paceChunk(TASK_COST_BYTES, 0)
                .thenCompose(_ -> replicas.<OpenLoad>callFreshReplica(
                        task.range(),
                        (replica, done) -> done.accept(
                                tableIds.stream().allMatch(replica.getSchema()::isStaged)
                                        ? new OpenLoad(replica.getLoads().openLoad(tableIds), replica.getSchema())
                                        : null)))
                .thenCompose(open -> this.<ReplicaLoads.Status>callReplica(open.load()::startLoad)
                        .thenCompose(status -> status.needsRows()
                                ? loadSources(open)
                                : CompletableFuture.completedFuture(
                                        new TaskResult.LoadState(status.isSealed(), false, status.seal())))
                        .whenComplete((_, _) -> closeLoad(open.load())))
                .thenApply(TaskResult::fromLoadState);
    }

    private CompletableFuture<TaskResult.LoadState> loadSources(OpenLoad open) {
        return steps.runForEach(
                        task.sources(),
                        1,
                        source -> readerRunner.runReader(
                                source,
                                reader -> steps.repeatStep(() -> loadChunk(open, reader))
                                        .thenCompose(_ -> previousWrite)
                                        .thenApply(_ -> TaskResult.EMPTY)))
                .thenCompose(
                        _ -> this.<TableSeal>callReplica(done -> open.load().finishLoad(hasOmittedRows, done)))
                .thenApply(seal -> new TaskResult.LoadState(false, true, seal));
    }

    /** Reads a chunk while the previous one is being written. */
    private CompletableFuture<Boolean> loadChunk(OpenLoad open, ImageReader reader) {
        return reader.readRows().thenCombine(previousWrite, (rows, _) -> {
            byte[] pendingDeletes = reader.getPendingDeletes();
            previousWrite = this.<Long>callReplica(done ->
                            open.load().addRows(() -> selectRows(rows, open.schema(), pendingDeletes), done))
                    .thenCompose(byteCount -> environment.paceWrite(byteCount, 0));
            return reader.hasMoreRows();
        });
    }

    private List<RowMutation> selectRows(List<RowMutation> rows, RangeSchema schema, byte[] pendingDeletes) {
        List<PendingDelete.Remainder> deletes = RestoredRows.decodePendingDeletes(pendingDeletes);
        List<RowMutation> selectedRows = new ArrayList<>(rows.size());
        for (RowMutation row : rows) {
            if (layout.getRange(RowKeys.getToken(row.key())) != task.range()) {
                continue;
            }
            int tableId = requireNonNull(task.stagedTableIds().get(RowKeys.getTableId(row.key())));
            if (task.omitsEditedRows()
                    && RowRestorer.needsEdit(
                            requireNonNull(schema.findBaseTable(tableId)).getTable(), row, deletes)) {
                hasOmittedRows = true;
            } else {
                selectedRows.add(RowRestorer.moveRow(row, tableId));
            }
        }
        return selectedRows;
    }

    private void closeLoad(ReplicaLoads.Load load) {
        var _ = this.<Boolean>callReplica(done -> {
            load.close();
            done.accept(true);
        });
    }

    private <T> CompletableFuture<T> callReplica(Consumer<Consumer<@Nullable T>> call) {
        return replicas.callShard(task.range(), (_, done) -> call.accept(done));
    }
}
