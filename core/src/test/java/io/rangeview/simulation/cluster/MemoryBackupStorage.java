package io.rangeview.simulation.cluster;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One location that all machines of a simulated cluster share, whatever its name. */
final class MemoryBackupStorage implements BackupStorage {
    private final NavigableMap<String, byte[]> files = new TreeMap<>();

    NavigableMap<String, byte[]> getFiles() {
        return files;
    }

    @Override
    public CompletableFuture<byte[]> readFile(String location, String name) {
        return files.containsKey(name)
                ? CompletableFuture.completedFuture(files.get(name))
                : CompletableFuture.failedFuture(BackupException.createInvalid(name + " is missing"));
    }

    @Override
    public CompletableFuture<Void> writeFile(String location, String name, byte[] content) {
        files.put(name, content);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Map<String, Long>> listFiles(String location, String directory) {
        Map<String, Long> sizesByName = new TreeMap<>();
        files.forEach((name, content) -> {
            if (name.startsWith(directory + "/")) {
                sizesByName.put(name, (long) content.length);
            }
        });
        return CompletableFuture.completedFuture(sizesByName);
    }
}
