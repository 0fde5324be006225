package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.runtime.ShardRuntime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Gives each call of {@code storage} a timeout. Call it on the loop of {@code runtime}, where its futures complete. */
public record TimedStorage(BackupStorage storage, ShardRuntime runtime) implements BackupStorage {
    private static final int TIMEOUT_SECONDS = 60;

    /** A call that fails after this time has run into a timeout of the location's own client. */
    private static final long MIN_CLIENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    @Override
    public CompletableFuture<byte[]> readFile(String location, String name) {
        return addTimeout(storage.readFile(location, name), "read " + location + "/" + name);
    }

    @Override
    public CompletableFuture<Void> writeFile(String location, String name, byte[] content) {
        return addTimeout(storage.writeFile(location, name, content), "write " + location + "/" + name);
    }

    @Override
    public CompletableFuture<Map<String, Long>> listFiles(String location, String directory) {
        return addTimeout(storage.listFiles(location, directory), "list " + location + "/" + directory);
    }

    @Override
    public CompletableFuture<Map<String, Long>> findFile(String location, String directory, String prefix) {
        return addTimeout(storage.findFile(location, directory, prefix), "list " + location + "/" + directory);
    }

    @Override
    public CompletableFuture<Void> deleteFile(String location, String name) {
        return addTimeout(storage.deleteFile(location, name), "delete " + location + "/" + name);
    }

    private <T extends @Nullable Object> CompletableFuture<T> addTimeout(CompletableFuture<T> call, String action) {
        long startNanos = runtime.getNowNanos();
        CompletableFuture<T> future = new CompletableFuture<>();
        // The timer cannot be cancelled, and must not keep a file that was read in memory.
        AtomicReference<@Nullable CompletableFuture<T>> pendingFuture = new AtomicReference<>(future);
        runtime.loop().schedule(TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS), () -> {
            CompletableFuture<T> expiredFuture = pendingFuture.get();
            if (expiredFuture != null) {
                expiredFuture.completeExceptionally(new BackupException(
                        BackupException.Kind.STORAGE_TIMEOUT,
                        "cannot " + action + ": no answer within " + TIMEOUT_SECONDS + " s"));
            }
        });
        var _ = call.whenCompleteAsync(
                (result, failure) -> {
                    pendingFuture.set(null);
                    if (failure == null) {
                        future.complete(result);
                    } else {
                        future.completeExceptionally(classifyFailure(failure, runtime.getNowNanos() - startNanos));
                    }
                },
                runtime.loop());
        return future;
    }

    private static BackupException classifyFailure(Throwable failure, long durationNanos) {
        BackupException cause = BackupException.fromFailure(failure);
        return cause.getKind() == BackupException.Kind.STORAGE && durationNanos >= MIN_CLIENT_TIMEOUT_NANOS
                ? new BackupException(BackupException.Kind.STORAGE_TIMEOUT, String.valueOf(cause.getMessage()))
                : cause;
    }
}
