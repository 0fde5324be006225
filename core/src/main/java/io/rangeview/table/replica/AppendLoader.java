package io.rangeview.table.replica;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.Store;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rows of a shard's new entries while they are replicated, on followers too, so that the {@link LoopApplier} finds them resident. All entries
 * of a turn share one load, because a disk read costs far less in a batch. No apply waits for a load: after a miss, a worker reads the row itself.
 */
final class AppendLoader {
    private static final int MAX_RUNNING_LOADS = 8;
    private static final int MAX_COMMANDS_PER_LOAD = 64;

    /** Batches make the store's reads look fast, although single ones would be slow again. */
    private static final long SLOW_READ_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ShardRuntime runtime;
    private final Store store;
    private final @Nullable ResidentAccess access;
    private final CoalescedTask loadTask;
    private final ReadSet readSet = new ReadSet();
    private final List<PendingCommand> commands = new ArrayList<>();
    private final AtomicInteger runningLoadCount = new AtomicInteger();
    private long slowReadNanos;
    private boolean areReadsSlow;

    private record PendingCommand(byte[] payload, RangeSchema schema) {}

    AppendLoader(ShardRuntime runtime, Store store) {
        this.runtime = runtime;
        this.store = store;
        this.access = store.openResidentAccess();
        this.loadTask = new CoalescedTask(runtime.loop()::executeAfterWrites, this::startLoad);
    }

    void handleTick() {
        if (store.hasSlowReads()) {
            areReadsSlow = true;
            slowReadNanos = runtime.getNowNanos();
        } else if (runtime.getNowNanos() - slowReadNanos >= SLOW_READ_MEMORY_NANOS) {
            areReadsSlow = false;
        }
    }

    /** Returns whether the loop loads the rows of a leader's or a follower's entries. Workers that apply them read their rows together anyway. */
    boolean isLoadingFor(boolean isLeader) {
        return areReadsSlow
                && access != null
                && runtime.loop().getInlineBudgetNanos(isLeader ? Urgency.HIGH : Urgency.LOW) > 0;
    }

    void addEntries(BaseReplica replica, List<Entry> entries) {
        if (!isLoadingFor(replica.getRaftGroup().isLeader()) || runningLoadCount.get() >= MAX_RUNNING_LOADS) {
            return;
        }
        for (int index = 0; index < entries.size() && commands.size() < MAX_COMMANDS_PER_LOAD; index++) {
            if (entries.get(index).type() == EntryType.COMMAND) {
                commands.add(new PendingCommand(entries.get(index).payload(), replica.getSchema()));
                loadTask.requestRun();
            }
        }
    }

    private void startLoad() {
        commands.forEach(command -> readSet.addCommand(command.payload(), command.schema()));
        commands.clear();
        if (access != null && readSet.getKeys().getKeyCount() > 0) {
            runningLoadCount.incrementAndGet();
            // The read that needs a row reports a failure, for its own range.
            access.loadKeys(readSet.getKeys(), _ -> runningLoadCount.decrementAndGet());
        }
        readSet.clearKeys();
    }
}
