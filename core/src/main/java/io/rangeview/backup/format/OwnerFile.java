package io.rangeview.backup.format;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Reserves a location for one cluster, so that its newest backup is never that of another. The cluster id is in the file's
 * name, so two clusters that reserve a location concurrently do not overwrite each other's file. It also proves that a directory is
 * mounted, so only a request creates it, and no job.
 */
public record OwnerFile(UUID clusterId) {
    private static final String SUFFIX = ".owner";

    public String getFileName() {
        return Manifest.DIRECTORY + "/" + clusterId + SUFFIX;
    }

    public byte[] encodeFile() {
        return BackupFile.encodeJson(getFileName(), clusterId);
    }

    /**
     * Writes this file unless it exists, and returns the listing of {@link Manifest#DIRECTORY}. It fails if the location has the
     * file of another cluster.
     */
    public CompletableFuture<Map<String, Long>> reserveLocation(BackupStorage storage, String location) {
        return listOwnFiles(storage, location).thenCompose(sizesByName -> {
            if (sizesByName.containsKey(getFileName())) {
                return CompletableFuture.completedFuture(sizesByName);
            }
            // Of two clusters that passed the first check concurrently, at least one fails the second.
            return storage.writeFile(location, getFileName(), encodeFile())
                    .thenCompose(_ -> listOwnFiles(storage, location));
        });
    }

    /** As {@link #reserveLocation}, but it fails with kind {@code STORAGE} unless this file exists. */
    public CompletableFuture<Map<String, Long>> checkLocation(BackupStorage storage, String location) {
        return listOwnFiles(storage, location).thenApply(sizesByName -> {
            if (!sizesByName.containsKey(getFileName())) {
                throw createMissingFailure(location);
            }
            return sizesByName;
        });
    }

    /** Writes the file {@code name}, and fails unless this file is beside it. So nothing counts that went into an unmounted directory. */
    public CompletableFuture<?> writeFile(BackupStorage storage, String location, String name, byte[] content) {
        return storage.writeFile(location, name, content)
                .thenCompose(_ -> storage.readFile(location, getFileName()))
                .exceptionally(failure -> {
                    BackupException cause = BackupException.fromFailure(failure);
                    throw cause.getKind() == BackupException.Kind.INVALID ? createMissingFailure(location) : cause;
                });
    }

    private BackupException createMissingFailure(String location) {
        return new BackupException(
                BackupException.Kind.STORAGE,
                location + "/" + getFileName()
                        + " is missing; mount the location, or cancel its jobs and back up to it again");
    }

    private CompletableFuture<Map<String, Long>> listOwnFiles(BackupStorage storage, String location) {
        return storage.listFiles(location, Manifest.DIRECTORY).thenApply(sizesByName -> {
            for (String name : sizesByName.keySet()) {
                if (name.endsWith(SUFFIX) && !name.equals(getFileName())) {
                    throw BackupException.createInvalid(
                            "%s belongs to another cluster (%s); back up to a new location".formatted(location, name));
                }
            }
            return sizesByName;
        });
    }
}
