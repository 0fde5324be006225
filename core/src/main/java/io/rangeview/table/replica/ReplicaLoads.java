package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.command.TableSeal;
import io.rangeview.table.load.RowIngester;
import io.rangeview.table.load.StoredLoads;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the store writes of one replica's {@linkplain io.rangeview.table.load bulk loads}. Only the replica's loop calls it.
 *
 * <p>Invariant: the steps of all loads run one at a time, and only those of the latest load of their tables. A load that finds its tables
 * loaded or sealed writes nothing. So nothing is written after a load has finished.
 */
public final class ReplicaLoads {
    private final ReplicaEnvironment environment;
    private final BaseReplica replica;
    private final RangeState state;
    private final StoreFlusher flusher;
    private final WriteBarrier stepBarrier = new WriteBarrier();
    private final Map<List<Integer>, Load> latestLoadsByTableIds = new HashMap<>();

    /** The tables of the last finished load that is known to be durable. */
    private List<Integer> flushedTableIds = List.of();

    ReplicaLoads(ReplicaEnvironment environment, BaseReplica replica, RangeState state) {
        this.environment = environment;
        this.replica = replica;
        this.state = state;
        this.flusher = new StoreFlusher(environment.runtime(), replica.getStore());
    }

    /** Replaces any earlier load of {@code tableIds}, which ascend. The caller must close the result. */
    public Load openLoad(List<Integer> tableIds) {
        Load load = new Load(tableIds);
        latestLoadsByTableIds.put(tableIds, load);
        return load;
    }

    /** @param seal null unless the replica has finished a load of the tables, and still has its record */
    public record Status(boolean isSealed, @Nullable TableSeal seal) {
        public boolean needsRows() {
            return !isSealed && seal == null;
        }
    }

    /** Each callback gets null if the replica has closed, the tables are not staged, or another load has replaced this one. */
    public final class Load {
        private final List<Integer> tableIds;
        private @Nullable RowIngester ingester;

        private Load(List<Integer> tableIds) {
            this.tableIds = tableIds;
        }

        /** A seal in the result is durable. Rows may follow only if the result {@link Status#needsRows}. */
        public void startLoad(Consumer<@Nullable Status> callback) {
            long nowMicros = environment.runtime().clusterClock().getTimeMicros();
            runStep(
                    () -> {
                        Status status = new Status(
                                state.isSealed(tableIds.getFirst()),
                                StoredLoads.loadRecord(replica.getStore(), replica.getKeyspace())
                                        .findSeal(tableIds));
                        if (status.needsRows()) {
                            storeLoad(null);
                            ingester = new RowIngester(
                                    replica.getStore(),
                                    replica.getKeyspace(),
                                    tableIds,
                                    environment
                                            .faults()
                                            .getChunkSize(replica.getStore().getBulkWriteBytes()),
                                    nowMicros);
                        }
                        return status;
                    },
                    status -> {
                        if (status == null
                                || status.isSealed()
                                || status.needsRows()
                                || tableIds.equals(flushedTableIds)) {
                            callback.accept(status);
                        } else {
                            flushLoad(status, callback);
                        }
                    });
        }

        /** As {@link RowIngester#addRows}. {@code rowSupplier} runs on a worker. */
        public void addRows(Supplier<List<RowMutation>> rowSupplier, Consumer<@Nullable Long> callback) {
            runStep(() -> requireNonNull(ingester).addRows(rowSupplier.get()), callback);
        }

        /** Passes the seal to {@code callback} once it is durable, with all rows. */
        public void finishLoad(boolean hasOmittedRows, Consumer<@Nullable TableSeal> callback) {
            runStep(
                    () -> {
                        TableSeal seal = requireNonNull(ingester).finishLoad(hasOmittedRows);
                        storeLoad(seal);
                        return seal;
                    },
                    seal -> {
                        if (seal == null) {
                            callback.accept(null);
                        } else {
                            flushLoad(seal, callback);
                        }
                    });
        }

        /** Deletes the unfinished file. */
        public void close() {
            latestLoadsByTableIds.remove(tableIds, this);
            stepBarrier.runExclusively(
                    environment.runtime().backgroundWorkers(),
                    () -> {
                        if (ingester != null) {
                            ingester.close();
                        }
                    },
                    () -> {});
        }

        private <T> void flushLoad(T result, Consumer<@Nullable T> callback) {
            flusher.flushStore(() -> {
                flushedTableIds = tableIds;
                callback.accept(replica.isClosed() ? null : result);
            });
        }

        private void storeLoad(@Nullable TableSeal seal) {
            StoredLoads.storeLoad(
                    replica.getStore(), replica.getKeyspace(), state.getSchema(), new StoredLoads.Load(tableIds, seal));
        }

        private boolean areTablesStaged() {
            return tableIds.stream().allMatch(state.getSchema()::isStaged);
        }

        private <T> void runStep(Supplier<T> step, Consumer<@Nullable T> callback) {
            stepBarrier.runWhenIdle(() -> {
                if (replica.isClosed() || !equals(latestLoadsByTableIds.get(tableIds)) || !areTablesStaged()) {
                    callback.accept(null);
                    return;
                }
                WriteBarrier rangeBarrier = replica.getMember().getBarrier();
                stepBarrier.beginTask();
                rangeBarrier.beginTask();
                environment.runtime().backgroundWorkers().submit(() -> runOnWorker(step), result -> {
                    rangeBarrier.endTask();
                    stepBarrier.endTask();
                    callback.accept(replica.isClosed() ? null : result.orElse(null));
                });
            });
        }

        /** A schema shows before its effects reach the store. So either this finds a drop, or the drop's deletion follows the step's writes. */
        private <T> Optional<T> runOnWorker(Supplier<T> step) {
            T result = step.get();
            if (areTablesStaged()) {
                return Optional.of(result);
            }
            StoredLoads.deleteDroppedLoads(replica.getStore(), replica.getKeyspace(), state.getSchema());
            return Optional.empty();
        }
    }
}
