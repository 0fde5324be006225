package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.codec.DecodingException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Composes the asynchronous steps of one cancellable piece of work. Every returned future completes on the shard's loop. */
public final class Steps {
    private final ShardRuntime runtime;
    private boolean isCancelled;

    public Steps(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Makes the work fail at its next step. */
    public void cancelSteps() {
        isCancelled = true;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    /** Continues on the loop when {@code future} completes on any thread. */
    public <T extends @Nullable Object> CompletableFuture<T> awaitResult(CompletableFuture<T> future) {
        return future.whenCompleteAsync(
                (_, _) -> {
                    if (isCancelled) {
                        throw BackupException.createUnavailable("the task was cancelled");
                    }
                },
                runtime.loop());
    }

    public CompletableFuture<Boolean> awaitDelay(long delayNanos) {
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        runtime.loop().schedule(delayNanos, () -> future.complete(true));
        return awaitResult(future);
    }

    /** Runs {@code task} on a background worker. Only damage to the node's own store stops the node. */
    public <T> CompletableFuture<T> runOnWorker(Supplier<T> task) {
        return runOnWorker(runtime.backgroundWorkers(), task);
    }

    <T> CompletableFuture<T> runOnWorker(WorkerPool workers, Supplier<T> task) {
        CompletableFuture<CompletableFuture<T>> outcome = new CompletableFuture<>();
        workers.submit(() -> catchFailure(task), outcome::complete);
        return outcome.thenCompose(result -> result);
    }

    /** Repeats {@code step} while it yields true. */
    public CompletableFuture<Boolean> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        runNextStep(step, end);
        return end;
    }

    /** Runs {@code step} for each of {@code elements}, {@code parallelism} at a time. */
    public <T> CompletableFuture<Boolean> runForEach(
            List<T> elements, int parallelism, Function<T, CompletableFuture<?>> step) {
        Iterator<List<T>> batches = elements.stream()
                .gather(Gatherers.windowFixed(parallelism))
                .toList()
                .iterator();
        return repeatStep(() -> batches.hasNext()
                ? CompletableFuture.allOf(batches.next().stream().map(step).toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
    }

    /** Returns the results in order, once every future has completed. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    List<T> results = new ArrayList<>();
                    futures.forEach(future -> results.add(future.join()));
                    return results;
                });
    }

    private void runNextStep(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> end) {
        var _ = awaitResult(CompletableFuture.completedFuture(true).thenCompose(_ -> step.get()))
                .whenComplete((hasMore, failure) -> {
                    if (failure != null) {
                        end.completeExceptionally(failure);
                    } else if (hasMore) {
                        runNextStep(step, end);
                    } else {
                        end.complete(true);
                    }
                });
    }

    private static <T> CompletableFuture<T> catchFailure(Supplier<T> task) {
        try {
            return CompletableFuture.completedFuture(task.get());
        } catch (BackupException | DecodingException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }
}
