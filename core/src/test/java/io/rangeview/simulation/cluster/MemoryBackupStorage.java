package io.rangeview.simulation.cluster;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One location that all machines of a simulated cluster share, whatever its name. */
public final class MemoryBackupStorage implements BackupStorage {
    private NavigableMap<String, byte[]> files = new TreeMap<>();
    private NavigableMap<String, byte[]> hiddenFiles = new TreeMap<>();

    private final List<String> readFileNames = new ArrayList<>();
    private final Simulator simulator;
    private long latencyNanos;
    private String slowPrefix = "";
    private long slowLatencyNanos;
    private boolean isFailing;
    private Consumer<String> listListener = _ -> {};

    MemoryBackupStorage(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Makes this the location of {@code other}, as another cluster reaches it. */
    public void shareFilesOf(MemoryBackupStorage other) {
        files = other.files;
    }

    public void setLatency(Duration latency) {
        latencyNanos = latency.toNanos();
    }

    /** Adds {@code latency} to each read of a file below {@code directory}. */
    public void setLatencyOfDirectory(String directory, Duration latency) {
        slowPrefix = directory + "/";
        slowLatencyNanos = latency.toNanos();
    }

    public void setFailing(boolean isNowFailing) {
        isFailing = isNowFailing;
    }

    /** {@code listener} gets the directory of each listing, once that has its result. */
    public void setListListener(Consumer<String> listener) {
        listListener = listener;
    }

    /** Exchanges the files with those of the mount point, which is empty at first. */
    public void toggleMount() {
        NavigableMap<String, byte[]> visibleFiles = files;
        files = hiddenFiles;
        hiddenFiles = visibleFiles;
    }

    /** Does what a request does before it starts a job. */
    public void reserveLocation(UUID clusterId) {
        var ownerFile = new OwnerFile(clusterId);
        files.put(ownerFile.getFileName(), ownerFile.encodeFile());
    }

    /** Returns the files that were read since the previous call. */
    public List<String> takeReadFileNames() {
        List<String> names = List.copyOf(readFileNames);
        readFileNames.clear();
        return names;
    }

    public NavigableMap<String, byte[]> getFiles() {
        return files;
    }

    @Override
    public CompletableFuture<byte[]> readFile(String location, String name) {
        readFileNames.add(name);
        return files.containsKey(name)
                ? startCall(name.startsWith(slowPrefix) ? slowLatencyNanos : 0)
                        .thenCombine(CompletableFuture.completedFuture(files.get(name)), (_, file) -> file)
                : CompletableFuture.failedFuture(BackupException.createInvalid(name + " is missing"));
    }

    @Override
    public CompletableFuture<Void> writeFile(String location, String name, byte[] content) {
        return startCall().thenRun(() -> files.put(name, content));
    }

    @Override
    public CompletableFuture<Map<String, Long>> listFiles(String location, String directory) {
        Map<String, Long> sizesByName = new TreeMap<>();
        files.forEach((name, content) -> {
            if (name.startsWith(directory + "/")) {
                sizesByName.put(name, (long) content.length);
            }
        });
        listListener.accept(directory);
        return startCall().thenApply(_ -> sizesByName);
    }

    @Override
    public CompletableFuture<Map<String, Long>> findFile(String location, String directory, String prefix) {
        Map.Entry<String, byte[]> file = files.ceilingEntry(directory + "/" + prefix);
        Map<String, Long> sizesByName = file != null && file.getKey().startsWith(directory + "/" + prefix)
                ? Map.of(file.getKey(), (long) file.getValue().length)
                : Map.of();
        return startCall().thenApply(_ -> sizesByName);
    }

    @Override
    public CompletableFuture<Void> deleteFile(String location, String name) {
        return startCall().thenRun(() -> files.remove(name));
    }

    private CompletableFuture<Boolean> startCall() {
        return startCall(0);
    }

    private CompletableFuture<Boolean> startCall(long addedNanos) {
        if (isFailing) {
            return CompletableFuture.failedFuture(
                    new BackupException(BackupException.Kind.STORAGE, "injected failure"));
        }
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        simulator.schedule(latencyNanos + addedNanos, () -> future.complete(true));
        return future;
    }
}
