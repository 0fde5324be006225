package io.rangeview.repair.digest;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sums digest deltas from one shard's change logs on a worker, one request at a time. The queue is bounded, and no read
 * starts or goes on after its request's deadline.
 */
final class ChangeLogReader {
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    static final int MAX_QUEUED_REQUESTS = 256;

    private final ShardRuntime runtime;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    /**
     * Passes the deltas of the applied entries in {@code (afterIndex, lastIndex]}, which is not empty, to {@code visitor}.
     *
     * @param onSuccess runs on the loop if the visitor got all of them and the replica is still open
     */
    record Read(BaseReplica replica, long afterIndex, long lastIndex, DeltaVisitor visitor, Runnable onSuccess) {}

    private record Request(List<Read> reads, long deadlineNanos, Runnable callback) {}

    ChangeLogReader(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Runs {@code callback} after the {@code onSuccess} of the reads that succeed. */
    void submitReads(List<Read> reads, Runnable callback) {
        if (reads.isEmpty() || requests.size() == MAX_QUEUED_REQUESTS) {
            callback.run();
            return;
        }
        requests.addLast(new Request(reads, runtime.getNowNanos() + TIMEOUT_NANOS, callback));
        if (requests.size() == 1) {
            startFirstRequest();
        }
    }

    private void startFirstRequest() {
        Request request = requests.getFirst();
        Consumer<List<CheckedRead<Boolean>>> finishRequest = results -> {
            for (int index = 0; index < results.size(); index++) {
                finishRead(request.reads().get(index), results.get(index));
            }
            requests.removeFirst().callback().run();
            if (!requests.isEmpty()) {
                startFirstRequest();
            }
        };
        runtime.backgroundWorkers().submit(() -> runReads(request), finishRequest);
    }

    private List<CheckedRead<Boolean>> runReads(Request request) {
        List<CheckedRead<Boolean>> results = new ArrayList<>();
        for (Read read : request.reads()) {
            if (hasExpired(request)) {
                break;
            }
            results.add(CheckedRead.run(() -> readDeltas(read, request)));
        }
        return results;
    }

    /** An iterator is consistent by itself, so this needs no snapshot. */
    private boolean readDeltas(Read read, Request request) {
        ChangeLog changeLog =
                new ChangeLog(read.replica().getStore(), read.replica().getKeyspace());
        long[] reachedIndex = {read.afterIndex()};
        changeLog.visitEntries(read.afterIndex(), (index, changes) -> {
            read.visitor().visitEntry(index, changes);
            reachedIndex[0] = index;
            return index < read.lastIndex() && !hasExpired(request);
        });
        return reachedIndex[0] == read.lastIndex();
    }

    private static void finishRead(Read read, CheckedRead<Boolean> result) {
        if (result.driftCause() != null) {
            read.replica().reportDrift(result.driftCause());
        } else if (Boolean.TRUE.equals(result.value()) && !read.replica().isClosed()) {
            read.onSuccess().run();
        }
    }

    private boolean hasExpired(Request request) {
        return runtime.getNowNanos() - request.deadlineNanos() >= 0;
    }
}
