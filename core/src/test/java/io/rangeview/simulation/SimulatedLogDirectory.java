package io.rangeview.simulation;

import io.rangeview.storage.log.LogDirectory;
import io.rangeview.storage.log.LogFile;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Log files in memory. A power loss keeps a random subset of the unsynced sectors, and either all or none of the
 * unsynced changes of names. A failed sync drops the unsynced bytes as Linux does: reads still return them, but no later
 * sync writes them.
 */
public final class SimulatedLogDirectory implements LogDirectory {
    private static final int SECTOR_BYTES = 512;

    private TreeMap<String, MemoryFile> files = new TreeMap<>();
    private TreeMap<String, MemoryFile> durableFiles = new TreeMap<>();
    private long remainingOperationCount = Long.MAX_VALUE;
    private boolean isSyncEnabled = true;

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public LogFile openFile(String name) {
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public void renameFile(String oldName, String newName) throws IOException {
        countOperation();
        files.put(newName, files.remove(oldName));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
    }

    @Override
    public void syncNames() throws IOException {
        countOperation();
        durableFiles = new TreeMap<>(files);
    }

    /** Makes every change fail with an {@link IOException} after {@code operationCount} more, until a power loss. */
    public void failAfter(long operationCount) {
        remainingOperationCount = operationCount;
    }

    /** Turns file syncs into no-ops if false, to show that a checker notices. */
    public void setSyncEnabled(boolean isSyncEnabled) {
        this.isSyncEnabled = isSyncEnabled;
    }

    public void cutPower(RandomGenerator random) {
        remainingOperationCount = Long.MAX_VALUE;
        files = new TreeMap<>(random.nextBoolean() ? files : durableFiles);
        durableFiles = new TreeMap<>(files);
        double survivalProbability = random.nextInt(3) / 2.0;
        files.values().forEach(file -> file.cutPower(random, survivalProbability));
    }

    /** Returns an independent directory with the durable names and the synced bytes. */
    public SimulatedLogDirectory copy() {
        SimulatedLogDirectory copy = new SimulatedLogDirectory();
        durableFiles.forEach((name, file) -> {
            MemoryFile copiedFile = copy.new MemoryFile();
            copiedFile.durableBytes = file.durableBytes.clone();
            copiedFile.bytes = file.durableBytes.clone();
            copy.files.put(name, copiedFile);
        });
        copy.durableFiles.putAll(copy.files);
        return copy;
    }

    private void countOperation() throws IOException {
        if (remainingOperationCount <= 0) {
            throw new IOException("simulated disk failure");
        }
        remainingOperationCount--;
    }

    private record Extent(int start, int end) {}

    private final class MemoryFile implements LogFile {
        private final List<Extent> unsyncedExtents = new ArrayList<>();
        private byte[] bytes = new byte[0];
        private byte[] durableBytes = new byte[0];

        @Override
        public long getSize() {
            return bytes.length;
        }

        @Override
        public void read(long offset, byte[] destination, int length) throws IOException {
            if (offset + length > bytes.length) {
                throw new EOFException("offset " + offset + " + length " + length + " exceeds " + bytes.length);
            }
            System.arraycopy(bytes, (int) offset, destination, 0, length);
        }

        @Override
        public void write(long offset, byte[] source, int length) throws IOException {
            countOperation();
            int end = Math.toIntExact(offset + length);
            if (end > bytes.length) {
                bytes = Arrays.copyOf(bytes, end);
            }
            System.arraycopy(source, 0, bytes, (int) offset, length);
            unsyncedExtents.add(new Extent((int) offset, end));
        }

        @Override
        public void sync() throws IOException {
            if (remainingOperationCount <= 0) {
                unsyncedExtents.clear();
            }
            countOperation();
            if (isSyncEnabled) {
                unsyncedExtents.forEach(extent -> persist(extent.start(), extent.end()));
                unsyncedExtents.clear();
            }
        }

        @Override
        public void close() {}

        void cutPower(RandomGenerator random, double survivalProbability) {
            for (Extent extent : unsyncedExtents) {
                int firstSector = extent.start() / SECTOR_BYTES * SECTOR_BYTES;
                for (int start = firstSector; start < extent.end(); start += SECTOR_BYTES) {
                    if (random.nextDouble() < survivalProbability) {
                        persist(start, Math.min(bytes.length, start + SECTOR_BYTES));
                    }
                }
            }
            unsyncedExtents.clear();
            bytes = durableBytes.clone();
        }

        private void persist(int start, int end) {
            if (end > durableBytes.length) {
                durableBytes = Arrays.copyOf(durableBytes, end);
            }
            System.arraycopy(bytes, start, durableBytes, start, end - start);
        }
    }
}
