package io.rangeview.storage.io;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Block files in memory, on a disk that can lose its power. Thread-safe. */
public final class SimulatedBlockDirectory implements BlockDirectory {
    /** The operations that a listener sees. */
    public enum Operation {
        CREATE,
        READ,
        WRITE,
        ALLOCATE,
        RELEASE,
        SYNC,
        SYNC_NAMES
    }

    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = BlockFile.PAGE_BYTES;

    /** Pages by offset. A page is never changed, and a missing one has zeros. */
    private static final class Content {
        final Map<Long, byte[]> pages = new HashMap<>();
        long size;

        Content copyContent() {
            var copy = new Content();
            copy.pages.putAll(pages);
            copy.size = size;
            return copy;
        }

        byte[] getPage(long offset) {
            byte[] page = pages.get(offset);
            return page == null ? new byte[PAGE_BYTES] : page;
        }
    }

    private record PageWrite(long offset, byte[] bytes) {}

    private final Executor readExecutor;
    private final Map<String, SimulatedFile> filesByName = new TreeMap<>();
    private final Set<String> unsyncedNames = new HashSet<>();
    private volatile long badSectorOffset = -1;
    private volatile Consumer<Operation> listener = _ -> {};

    /** {@code readExecutor} runs the queued reads. */
    public SimulatedBlockDirectory(Executor readExecutor) {
        this.readExecutor = readExecutor;
    }

    /** Calls {@code newListener} before each operation. A {@link StorageException} from it fails the operation. */
    public void setListener(Consumer<Operation> newListener) {
        listener = newListener;
    }

    /** Makes each read of the page at {@code offset} fail, in all files. */
    public void setBadSector(long offset) {
        badSectorOffset = offset;
    }

    /** Returns what a restart after a power loss now might find: unsynced writes are dropped, torn and reordered. */
    public synchronized SimulatedBlockDirectory copyAfterPowerLoss(RandomGenerator random) {
        var copy = new SimulatedBlockDirectory(readExecutor);
        filesByName.forEach((name, file) -> {
            if (!unsyncedNames.contains(name) || random.nextBoolean()) {
                copy.filesByName.put(name, copy.new SimulatedFile(file.copyAfterPowerLoss(random)));
            }
        });
        return copy;
    }

    @Override
    public Path getPath() {
        return Path.of("simulated");
    }

    @Override
    public synchronized List<String> listFiles() {
        return List.copyOf(filesByName.keySet());
    }

    @Override
    public BlockFile openFile(String name) {
        listener.accept(Operation.CREATE);
        synchronized (this) {
            return filesByName.computeIfAbsent(name, _ -> {
                unsyncedNames.add(name);
                return new SimulatedFile(new Content());
            });
        }
    }

    @Override
    public void readBlocks(List<BlockRead> reads) {
        for (BlockRead read : reads) {
            byte[] bytes = new byte[read.length()];
            read.file().readBytes(read.offset(), bytes, bytes.length);
            System.arraycopy(bytes, 0, read.output(), read.outputOffset(), bytes.length);
        }
    }

    @Override
    public void syncNames() {
        runOperation(Operation.SYNC_NAMES, unsyncedNames::clear);
    }

    private void runOperation(Operation operation, Runnable action) {
        listener.accept(operation);
        synchronized (this) {
            action.run();
        }
    }

    private final class SimulatedFile implements BlockFile {
        private final Content content;
        private final Content syncedContent;
        private final List<PageWrite> unsyncedWrites = new ArrayList<>();

        SimulatedFile(Content content) {
            this.content = content;
            this.syncedContent = content.copyContent();
        }

        @Override
        public long getSize() {
            synchronized (SimulatedBlockDirectory.this) {
                return content.size;
            }
        }

        @Override
        public void readBytes(long offset, byte[] output, int length) {
            checkAlignment(offset, length);
            runOperation(Operation.READ, () -> {
                if (offset <= badSectorOffset && badSectorOffset < offset + length) {
                    throw new CorruptionException("bad sector at " + badSectorOffset).markAsReadError(null);
                }
                if (offset + length > content.size) {
                    throw new CorruptionException("the file ends at " + content.size + ", before " + (offset + length));
                }
                for (int position = 0; position < length; position += PAGE_BYTES) {
                    System.arraycopy(content.getPage(offset + position), 0, output, position, PAGE_BYTES);
                }
            });
        }

        @Override
        public void queueRead(long offset, int length, ReadCallback callback) {
            readExecutor.execute(() -> {
                byte[] bytes = new byte[length];
                try {
                    readBytes(offset, bytes, length);
                } catch (StorageException failure) {
                    callback.handleFailure(failure);
                    return;
                }
                callback.handleBytes(bytes);
                Arrays.fill(bytes, (byte) 0xDB);
            });
        }

        @Override
        public void writeBytes(long offset, byte[] input, int length) {
            checkAlignment(offset, length);
            runOperation(Operation.WRITE, () -> {
                for (int position = 0; position < length; position += PAGE_BYTES) {
                    writePage(offset + position, Arrays.copyOfRange(input, position, position + PAGE_BYTES));
                }
                content.size = Math.max(content.size, offset + length);
            });
        }

        @Override
        public void allocateSpace(long offset, long length) {
            runOperation(Operation.ALLOCATE, () -> content.size = Math.max(content.size, offset + length));
        }

        @Override
        public void releaseSpace(long offset, long length) {
            checkAlignment(offset, length);
            runOperation(Operation.RELEASE, () -> {
                for (long position = offset; position < offset + length; position += PAGE_BYTES) {
                    if (content.pages.containsKey(position)) {
                        writePage(position, new byte[PAGE_BYTES]);
                    }
                }
            });
        }

        @Override
        public void sync() {
            runOperation(Operation.SYNC, () -> {
                unsyncedWrites.forEach(write -> syncedContent.pages.put(write.offset(), write.bytes()));
                unsyncedWrites.clear();
                syncedContent.size = content.size;
            });
        }

        @Override
        public void close() {}

        Content copyAfterPowerLoss(RandomGenerator random) {
            Content copy = syncedContent.copyContent();
            copy.size = random.nextBoolean() ? content.size : syncedContent.size;
            List<PageWrite> writes = new ArrayList<>(unsyncedWrites);
            Collections.shuffle(writes, random);
            double keptFraction = random.nextInt(4) / 3.0;
            for (PageWrite write : writes) {
                if (write.offset() < copy.size && random.nextDouble() < keptFraction) {
                    boolean isTorn = random.nextInt(8) == 0;
                    byte[] page = copy.getPage(write.offset()).clone();
                    for (int sector = 0; sector < PAGE_BYTES; sector += SECTOR_BYTES) {
                        if (!isTorn || random.nextBoolean()) {
                            System.arraycopy(write.bytes(), sector, page, sector, SECTOR_BYTES);
                        }
                    }
                    copy.pages.put(write.offset(), page);
                }
            }
            return copy;
        }

        private void writePage(long offset, byte[] page) {
            content.pages.put(offset, page);
            unsyncedWrites.add(new PageWrite(offset, page));
        }

        private static void checkAlignment(long offset, long length) {
            if (offset % PAGE_BYTES != 0 || length % PAGE_BYTES != 0) {
                throw new IllegalArgumentException("unaligned offset " + offset + " or length " + length);
            }
        }
    }
}
