package io.rangeview.simulation;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileList;
import io.rangeview.storage.ForwardingRangeStore;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Hashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One range of a {@link SimulatedStore}. Its files hold runs of records, and are named by a hash of their content. */
final class SimulatedRangeStore extends ForwardingRangeStore {
    private static final long STORE_ID = 1;
    private static final int FILE_BYTES = 16 << 10;

    private final SimulatedStore store;
    private final RangeBounds bounds;
    private final SimulatedRangeFiles rangeFiles;

    SimulatedRangeStore(SimulatedStore store, RangeBounds bounds, SimulatedRangeFiles rangeFiles) {
        super(store);
        this.store = store;
        this.bounds = bounds;
        this.rangeFiles = rangeFiles;
        rangeFiles.addRange(bounds);
    }

    /** Returns the writes that give the range in {@code target} the records that it has in {@code source}. */
    static WriteSet planReplacement(RangeBounds bounds, StoreReader target, StoreReader source) {
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            bounds.listStoredKeys(target, family).forEach(keys -> writes.deleteRange(family, keys.start(), keys.end()));
        }
        listRecords(bounds, source).forEach(put -> writes.put(put.family(), put.key(), put.value()));
        return writes;
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return new ConfinedSnapshot(store.openSnapshot());
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        return new ConfinedSnapshot(store.openCachingSnapshot());
    }

    @Override
    public boolean hasOwnFiles() {
        return rangeFiles.isEnabled();
    }

    @Override
    public boolean isQuarantined() {
        return rangeFiles.getQuarantinedRanges().contains(bounds);
    }

    @Override
    public Optional<RangeCheckpoint> openCheckpoint() {
        store.flush();
        return Optional.of(new Checkpoint(encodeFiles(), openSnapshot()));
    }

    @Override
    public boolean canInstallFiles() {
        return rangeFiles.isEnabled();
    }

    @Override
    public IncomingFiles openIncomingFiles() {
        return new Incoming();
    }

    @Override
    public void deleteIncomingFiles() {
        rangeFiles.getIncomingFiles(bounds).clear();
    }

    private SortedMap<String, byte[]> encodeFiles() {
        SortedMap<String, byte[]> files = new TreeMap<>();
        ByteWriter file = new ByteWriter();
        for (WriteSet.Put put : listRecords(bounds, store)) {
            file.writeEnum(put.family()).writeBytes(put.key()).writeBytes(put.value());
            if (file.getLength() >= FILE_BYTES) {
                addFile(file, files);
            }
        }
        addFile(file, files);
        return files;
    }

    private static void addFile(ByteWriter file, Map<String, byte[]> files) {
        if (file.getLength() > 0) {
            files.put(Long.toHexString(Hashes.hashBytes(file.toByteArray())), file.toByteArray());
            file.truncate(0);
        }
    }

    private static List<WriteSet.Put> listRecords(RangeBounds bounds, StoreReader reader) {
        List<WriteSet.Put> records = new ArrayList<>();
        for (Family family : Family.values()) {
            for (KeyRange keys : bounds.listStoredKeys(reader, family)) {
                try (StoreIterator iterator = reader.openIterator(family, keys.start(), keys.end(), false, true)) {
                    while (iterator.next()) {
                        records.add(new WriteSet.Put(family, iterator.getKey(), iterator.getValue()));
                    }
                }
            }
        }
        return records;
    }

    private static FileList describeFiles(Map<String, byte[]> files) {
        SortedMap<String, Long> sizesByName = new TreeMap<>();
        files.forEach((name, content) -> sizesByName.put(name, (long) content.length));
        return new FileList(STORE_ID, sizesByName);
    }

    private record Checkpoint(SortedMap<String, byte[]> files, StoreSnapshot snapshot) implements RangeCheckpoint {
        @Override
        public FileList listFiles() {
            return describeFiles(files);
        }

        @Override
        public StoreSnapshot getSnapshot() {
            return snapshot;
        }

        @Override
        public void readFile(String name, long offset, ByteBuffer output) {
            output.put(requireNonNull(files.get(name)), (int) offset, output.remaining());
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }

    private final class Incoming implements IncomingFiles {
        private final SortedMap<String, byte[]> files = rangeFiles.getIncomingFiles(bounds);
        private final ByteWriter partialFile = new ByteWriter();
        private final SimulatedStore copy = new SimulatedStore(new SplittableRandom(STORE_ID));
        private FileList expectedFiles = FileList.EMPTY;

        @Override
        public FileList listFiles() {
            return describeFiles(files);
        }

        @Override
        public FileList startCopy(FileList allFiles) {
            expectedFiles = allFiles;
            files.keySet().retainAll(allFiles.sizesByName().keySet());
            return allFiles.subtractFiles(listFiles());
        }

        @Override
        public void appendToFile(String name, ByteBuffer bytes) {
            if (partialFile.writeRaw(bytes).getLength()
                    == requireNonNull(expectedFiles.sizesByName().get(name))) {
                files.put(name, partialFile.toByteArray());
                partialFile.truncate(0);
            }
        }

        @Override
        public StoreSnapshot openStore() {
            WriteSet writes = new WriteSet();
            for (byte[] content : files.values()) {
                for (ByteReader reader = new ByteReader(content); reader.hasRemaining(); ) {
                    writes.put(reader.readEnum(Family.values()), reader.readBytes(), reader.readBytes());
                }
            }
            copy.write(writes);
            return copy.openSnapshot();
        }

        @Override
        public void writeRecords(WriteSet writes) {
            copy.write(writes);
        }

        @Override
        public void installStore() {
            store.write(planReplacement(bounds, store, copy));
            store.flush();
            files.clear();
        }

        @Override
        public void close() {}
    }

    /** Refuses the keys of other ranges, which a real snapshot of a range with its own files cannot read. */
    private final class ConfinedSnapshot implements StoreSnapshot {
        private final StoreSnapshot snapshot;

        ConfinedSnapshot(StoreSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            checkKeys(family, new KeyRange(key, KeyRange.getSuccessor(key)));
            return snapshot.get(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            checkKeys(family, new KeyRange(start, end));
            return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        }

        @Override
        public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
            snapshot.narrowTo(rangesByFamily);
        }

        @Override
        public boolean pinsObsoleteMemory() {
            return snapshot.pinsObsoleteMemory();
        }

        @Override
        public void close() {
            snapshot.close();
        }

        private void checkKeys(Family family, KeyRange keys) {
            if (!bounds.containsKeys(family, keys)) {
                throw new AssertionError("a snapshot of " + bounds + " cannot read " + keys + " in " + family);
            }
        }
    }
}
