package io.rangeview.table.replica;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import java.util.ArrayList;
import java.util.List;

/** Flushes a store on a background worker. Requests that arrive during a flush share the next one. */
public final class StoreFlusher {
    private final ShardRuntime runtime;
    private final Store store;
    private List<Runnable> callbacks = new ArrayList<>();
    private boolean isFlushing;

    public StoreFlusher(ShardRuntime runtime, Store store) {
        this.runtime = runtime;
        this.store = store;
    }

    /** Runs {@code callback} on the loop once all store writes that returned before this call are durable. */
    public void flushStore(Runnable callback) {
        callbacks.add(callback);
        startFlushIfIdle();
    }

    private void startFlushIfIdle() {
        if (isFlushing || callbacks.isEmpty()) {
            return;
        }
        isFlushing = true;
        List<Runnable> flushCallbacks = callbacks;
        callbacks = new ArrayList<>();
        runtime.backgroundWorkers().run(store::flush, () -> {
            isFlushing = false;
            flushCallbacks.forEach(Runnable::run);
            startFlushIfIdle();
        });
    }
}
