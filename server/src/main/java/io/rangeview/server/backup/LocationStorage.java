package io.rangeview.server.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.runtime.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Calls the store of each location on threads of its own, so that a location that hangs delays no flush or scan. */
public final class LocationStorage implements BackupStorage {
    /** Idle threads end, so the pool needs no shutdown. Tasks bound the number of calls. */
    private final Executor executor = Executors.newCachedThreadPool(LocationStorage::createThread);

    private final FileStore directoryStore = new DirectoryStore();
    private final Map<String, String> environment;
    private @Nullable FileStore s3Store;

    @FunctionalInterface
    private interface StoreCall<T extends @Nullable Object> {
        T callStore(FileStore store) throws IOException;
    }

    /** @param environment the variables that configure the S3 client */
    public LocationStorage(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public CompletableFuture<byte[]> readFile(String location, String name) {
        return startCall("read", location, name, store -> {
            try {
                return store.readFile(location, name);
            } catch (NoSuchFileException _) {
                throw BackupException.createInvalid(
                        "the backup is incomplete: " + location + "/" + name + " is missing");
            }
        });
    }

    @Override
    public CompletableFuture<Void> writeFile(String location, String name, byte[] content) {
        return startCall("write", location, name, store -> {
                    store.writeFile(location, name, content);
                    return true;
                })
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Map<String, Long>> listFiles(String location, String directory) {
        return startCall("list", location, directory, store -> store.listFiles(location, directory));
    }

    @Override
    public CompletableFuture<Map<String, Long>> findFile(String location, String directory, String prefix) {
        return startCall("list", location, directory, store -> store.findFile(location, directory, prefix));
    }

    @Override
    public CompletableFuture<Void> deleteFile(String location, String name) {
        return startCall("delete", location, name, store -> {
                    store.deleteFile(location, name);
                    return true;
                })
                .thenRun(() -> {});
    }

    private static Thread createThread(Runnable task) {
        return Thread.ofPlatform().name("backup").daemon().unstarted(() -> {
            ThreadPriority.BACKGROUND.applyToCurrentThread();
            task.run();
        });
    }

    /** A node that uses no S3 location loads no class of the client. */
    private synchronized FileStore getS3Store() throws IOException {
        if (s3Store == null) {
            s3Store = S3ClassLoader.createStore(environment);
        }
        return s3Store;
    }

    /** The JDK states the cause of some failures only by the exception's class, such as AccessDeniedException. */
    private static String describeFailure(Throwable failure) {
        return failure instanceof FileSystemException fileFailure && fileFailure.getReason() == null
                ? failure.getClass().getSimpleName().replace("Exception", "") + " at " + failure.getMessage()
                : String.valueOf(failure.getMessage());
    }

    private <T> CompletableFuture<T> startCall(String verb, String location, String name, StoreCall<T> call) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return call.callStore(location.startsWith(S3Store.SCHEME) ? getS3Store() : directoryStore);
                    } catch (IOException | UncheckedIOException | DirectoryIteratorException exception) {
                        // The S3 client and a directory stream report a listing that breaks off by an unchecked
                        // exception.
                        Throwable cause =
                                exception instanceof IOException ? exception : requireNonNull(exception.getCause());
                        throw new BackupException(
                                BackupException.Kind.STORAGE,
                                "cannot " + verb + " " + location + "/" + name + ": " + describeFailure(cause));
                    }
                },
                executor);
    }
}
