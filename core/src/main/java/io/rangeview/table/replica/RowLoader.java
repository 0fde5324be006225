package io.rangeview.table.replica;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.Store;
import io.rangeview.table.apply.ReadSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rows of a shard's new entries while they are replicated, on followers too, so that apply finds them resident. All entries of a turn
 * share one load, because a disk read costs far less in a batch. An entry that is committed before its load ends waits without a thread, and
 * only that wakes the loop. See journal/design/row-loads.md.
 *
 * <p>A load changes no result. If it fails, is skipped or times out, a worker reads the row, and so reports the failure or the stalled disk.
 */
final class RowLoader {
    private static final int MAX_RUNNING_LOAD_COUNT = 64;
    private static final int MAX_KEYS_PER_LOAD = 512;
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private enum LoadState {
        RUNNING,
        AWAITED,
        ENDED
    }

    /** A replica's first entry in one load. */
    private static final class LoadedEntries {
        final BaseReplica replica;
        final long firstIndex;
        boolean isAwaited;

        LoadedEntries(BaseReplica replica, long firstIndex) {
            this.replica = replica;
            this.firstIndex = firstIndex;
        }
    }

    private record Load(long startNanos, List<LoadedEntries> entries, AtomicReference<LoadState> state) {
        boolean hasEnded() {
            return state.get() == LoadState.ENDED;
        }
    }

    private final ShardRuntime runtime;
    private final Store store;
    private final @Nullable ResidentAccess access;
    private final Consumer<BaseReplica> applyScheduler;
    private final CoalescedTask startTask;
    private final ReadSet readSet = new ReadSet();

    /** Includes those that have timed out, so that a stalled disk gets no unbounded queue. */
    private final AtomicInteger runningLoadCount = new AtomicInteger();

    /** The oldest first. Some may have ended. */
    private final List<Load> loads = new ArrayList<>();

    /** The last of {@code loads}, while it collects keys. */
    private @Nullable Load nextLoad;

    /** {@code applyScheduler} gets each replica whose wait has ended. */
    RowLoader(ShardRuntime runtime, Store store, Consumer<BaseReplica> applyScheduler) {
        this.runtime = runtime;
        this.store = store;
        this.access = store.openResidentAccess();
        this.applyScheduler = applyScheduler;
        this.startTask = new CoalescedTask(runtime.loop()::executeAfterWrites, this::startLoad);
    }

    void addEntries(BaseReplica replica, List<Entry> entries) {
        if (access == null || !store.hasSlowReads() || runningLoadCount.get() >= MAX_RUNNING_LOAD_COUNT) {
            return;
        }
        int oldKeyCount = readSet.getKeys().getKeyCount();
        for (int index = 0; index < entries.size() && readSet.getKeys().getKeyCount() < MAX_KEYS_PER_LOAD; index++) {
            if (entries.get(index).type() == EntryType.COMMAND) {
                readSet.addCommand(entries.get(index).payload(), replica.getSchema());
            }
        }
        if (readSet.getKeys().getKeyCount() == oldKeyCount) {
            return;
        }
        if (nextLoad == null) {
            nextLoad = new Load(runtime.getNowNanos(), new ArrayList<>(), new AtomicReference<>(LoadState.RUNNING));
            loads.removeIf(Load::hasEnded);
            loads.add(nextLoad);
            startTask.requestRun();
        }
        nextLoad.entries().add(new LoadedEntries(replica, entries.getFirst().index()));
    }

    /** Returns those of the next {@code entries} of {@code replica} that precede its running loads, or else the first of them. */
    List<Entry> selectLoadedEntries(BaseReplica replica, List<Entry> entries) {
        for (int index = 0; index < loads.size() && entries.size() > 1; index++) {
            LoadedEntries loading = findEntries(loads.get(index), replica);
            if (loading != null && loading.firstIndex > replica.getAppliedIndex()) {
                return entries.subList(
                        0, Math.clamp(loading.firstIndex - entries.getFirst().index(), 1, entries.size()));
            }
        }
        return entries;
    }

    /** Returns whether the next entry of {@code replica} starts a running load. If so, the scheduler gets the replica after that load. */
    boolean deferApply(BaseReplica replica) {
        for (int index = 0; index < loads.size(); index++) {
            Load load = loads.get(index);
            LoadedEntries loading = findEntries(load, replica);
            if (loading != null
                    && loading.firstIndex == replica.getAppliedIndex() + 1
                    && load.state().compareAndExchange(LoadState.RUNNING, LoadState.AWAITED) != LoadState.ENDED) {
                loading.isAwaited = true;
                return true;
            }
        }
        return false;
    }

    void handleTick() {
        while (!loads.isEmpty() && runtime.getNowNanos() - loads.getFirst().startNanos() >= TIMEOUT_NANOS) {
            resumeReplicas(loads.removeFirst());
        }
    }

    /** Returns null if {@code load} has ended. */
    private static @Nullable LoadedEntries findEntries(Load load, BaseReplica replica) {
        List<LoadedEntries> entries = load.hasEnded() ? List.of() : load.entries();
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).replica.equals(replica)) {
                return entries.get(index);
            }
        }
        return null;
    }

    private void startLoad() {
        Load load = nextLoad;
        nextLoad = null;
        if (access != null && load != null) {
            runningLoadCount.incrementAndGet();
            access.loadKeys(readSet.getKeys(), _ -> endLoad(load));
        }
        readSet.clearKeys();
    }

    /** Runs on any thread. */
    private void endLoad(Load load) {
        runningLoadCount.decrementAndGet();
        if (load.state().getAndSet(LoadState.ENDED) == LoadState.AWAITED) {
            runtime.loop().execute(() -> resumeReplicas(load));
        }
    }

    private void resumeReplicas(Load load) {
        for (LoadedEntries loaded : load.entries()) {
            if (loaded.isAwaited) {
                loaded.isAwaited = false;
                applyScheduler.accept(loaded.replica);
            }
        }
    }
}
