package io.rangeview.replication;

import io.rangeview.raft.Entry;
import io.rangeview.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads log entries for followers that no commit waits for, one load at a time for all groups of a shard. A node that
 * returns is behind in all its groups at once, and unpaced loads would take the CPU time of its peers' clients.
 */
public final class BackgroundLoads {
    private final WorkerPool workers;
    private final ArrayDeque<Runnable> waitingLoads = new ArrayDeque<>();
    private Pacer pacer = (_, _, next) -> next.run();
    private boolean isLoading;

    /** Charges a finished load, and runs {@code next} on the shard's loop once another may start. */
    @FunctionalInterface
    public interface Pacer {
        void paceLoad(long byteCount, int entryCount, Runnable next);
    }

    BackgroundLoads(WorkerPool workers) {
        this.workers = workers;
    }

    void setPacer(Pacer newPacer) {
        pacer = newPacer;
    }

    void addLoad(Supplier<List<Entry>> read, Consumer<List<Entry>> callback) {
        waitingLoads.addLast(() -> workers.submit(read, entries -> {
            callback.accept(entries);
            long byteCount = entries.stream().mapToLong(Entry::getByteCount).sum();
            pacer.paceLoad(byteCount, entries.size(), this::startNextLoad);
        }));
        if (!isLoading) {
            startNextLoad();
        }
    }

    private void startNextLoad() {
        isLoading = !waitingLoads.isEmpty();
        if (isLoading) {
            waitingLoads.removeFirst().run();
        }
    }
}
