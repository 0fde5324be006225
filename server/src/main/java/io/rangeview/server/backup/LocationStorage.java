package io.rangeview.server.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Calls the store of each location on threads of its own, so that a location that hangs delays no flush or scan. */
public final class LocationStorage implements BackupStorage {
    /** Idle threads end, so the pool needs no shutdown. Tasks bound the number of calls. */
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("backup-", 0).daemon().factory());

    private final FileStore directoryStore = new DirectoryStore();

    @FunctionalInterface
    private interface StoreCall<T extends @Nullable Object> {
        T callStore(FileStore store) throws IOException;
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

    private <T> CompletableFuture<T> startCall(String verb, String location, String name, StoreCall<T> call) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (!location.startsWith("/")) {
                        throw BackupException.createInvalid("s3:// locations are not supported; use a directory");
                    }
                    try {
                        return call.callStore(directoryStore);
                    } catch (IOException exception) {
                        throw new BackupException(
                                BackupException.Kind.STORAGE,
                                "cannot " + verb + " " + location + "/" + name + ": " + exception);
                    }
                },
                executor);
    }
}
