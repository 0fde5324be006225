package io.rangeview.storage.blob;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blob files of one store, {@code cells-N.blob} in its directory. Thread-safe, except that one thread retires files.
 *
 * <p>A reader pins the current {@link Epoch} before it reads a reference. Retiring a file ends the epoch, and the file stays
 * until no reader of that epoch or an earlier one remains.
 */
final class BlobFiles implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobFiles.class);
    private static final Pattern FILE_NAME = Pattern.compile("cells-(\\d{1,10})\\.blob");

    /** The period between two retirements. */
    static final class Epoch {
        private final AtomicInteger pinCount = new AtomicInteger();

        /** Adds a pin, while the caller holds another. */
        Epoch repeatPin() {
            pinCount.incrementAndGet();
            return this;
        }

        void unpin() {
            pinCount.decrementAndGet();
        }
    }

    private record Retirement(Epoch epoch, List<BlobFile> files) {}

    private final Path directory;
    private final DuplicateIndex duplicateIndex;
    private final FileGroups groups;
    private final Map<Integer, BlobFile> filesByNumber = new ConcurrentHashMap<>();
    private final Set<Integer> loggedFileNumbers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger lastNumber = new AtomicInteger();
    private final ArrayDeque<Retirement> retirements = new ArrayDeque<>();

    private final Semaphore descriptorPermits;
    private final ReadBuffers readBuffers = new ReadBuffers();

    private volatile Epoch currentEpoch = new Epoch();

    BlobFiles(Path directory, DuplicateIndex duplicateIndex, FileGroups groups, Semaphore descriptorPermits) {
        this.groups = groups;
        this.descriptorPermits = descriptorPermits;
        this.duplicateIndex = duplicateIndex;
        this.directory = directory;
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                Matcher name = FILE_NAME.matcher(entry.getFileName().toString());
                if (name.matches()) {
                    int number = Integer.parseInt(name.group(1));
                    lastNumber.accumulateAndGet(number, Math::max);
                    addFile(new BlobFile(
                            number,
                            entry,
                            new AtomicLong(Files.size(entry)),
                            new NativeFile(entry, descriptorPermits),
                            new SharingState(0)));
                }
            }
        } catch (IOException | StorageException exception) {
            close();
            throw new StorageException("cannot open the blob files in " + directory + ": " + exception, exception);
        }
    }

    /** Starts a file, which readers find after {@link #addFile}. */
    BlobWriter createWriter(LongConsumer pacer) {
        int number = lastNumber.incrementAndGet();
        return new BlobWriter(number, getPath(number), pacer, descriptorPermits);
    }

    void addFile(BlobFile file) {
        filesByNumber.put(file.number(), file);
    }

    DuplicateIndex getDuplicateIndex() {
        return duplicateIndex;
    }

    ReadBuffers getReadBuffers() {
        return readBuffers;
    }

    FileGroups getGroups() {
        return groups;
    }

    /** Returns null unless the record of {@code reference} is readable. */
    @Nullable
    BlobFile findSyncedFile(BlobReference reference) {
        BlobFile file = findFile(reference.fileNumber());
        return file != null && (long) reference.offset() + reference.length() <= file.byteCount() ? file : null;
    }

    /** Returns whether flush {@code flushNumber} may store {@code reference}. If so, the record stays readable. */
    boolean tryShareRecord(BlobReference reference, long flushNumber) {
        BlobFile file = findSyncedFile(reference);
        return file != null && file.sharing().tryAddReference(flushNumber);
    }

    /**
     * After a failed read no existing record is shared again, so that a repair writes the values anew. In a store with a {@link RangeHandler},
     * a damaged value is empty.
     */
    byte[] readValue(byte[] key, BlobReference reference) {
        try {
            return getFile(reference.fileNumber()).readValue(key, reference, readBuffers);
        } catch (StorageException exception) {
            filesByNumber.values().forEach(file -> file.sharing().sealFile());
            if (exception instanceof CorruptionException && groups.findRangeHandler() != null) {
                if (loggedFileNumbers.add(reference.fileNumber())) {
                    LOGGER.warn("Check the disk: {}", exception.getMessage());
                }
                return new byte[0];
            }
            throw exception;
        }
    }

    @Nullable
    BlobFile findFile(int number) {
        return filesByNumber.get(number);
    }

    BlobFile getFile(int number) {
        BlobFile file = findFile(number);
        if (file == null) {
            throw new CorruptionException(getPath(number) + " is missing").confineToStore(directory);
        }
        return file;
    }

    /** Returns the files that are not retired. They stay while an epoch is pinned that was pinned before this call. */
    synchronized List<BlobFile> listCurrentFiles() {
        Map<Integer, BlobFile> files = new TreeMap<>(filesByNumber);
        retirements.forEach(retirement -> retirement.files().forEach(file -> files.remove(file.number())));
        return List.copyOf(files.values());
    }

    /** @throws CorruptionException if a file has been deleted from the directory */
    void checkFilesExist() {
        for (BlobFile file : listCurrentFiles()) {
            if (Files.notExists(file.path()) && listCurrentFiles().contains(file)) {
                throw new CorruptionException(file.path() + " is missing").confineToStore(directory);
            }
        }
    }

    long getByteCount() {
        return filesByNumber.values().stream().mapToLong(BlobFile::byteCount).sum();
    }

    long getMaxFileBytes() {
        return filesByNumber.values().stream()
                .mapToLong(BlobFile::byteCount)
                .max()
                .orElse(0);
    }

    Epoch getEpoch() {
        return currentEpoch;
    }

    Epoch pinEpoch() {
        while (true) {
            Epoch epoch = currentEpoch.repeatPin();
            if (epoch == currentEpoch) {
                return epoch;
            }
            epoch.unpin();
        }
    }

    /** Retires files to which the durable state, and so every later reader, has no reference. */
    synchronized void retireFiles(Collection<BlobFile> files) {
        if (!files.isEmpty()) {
            retirements.add(new Retirement(currentEpoch, List.copyOf(files)));
            currentEpoch = new Epoch();
        }
    }

    /** Closes and returns the retired files that no reader can reach. The caller deletes them. */
    synchronized List<BlobFile> removeUnreachableFiles() {
        List<BlobFile> files = new ArrayList<>();
        while (!retirements.isEmpty() && retirements.element().epoch().pinCount.get() == 0) {
            files.addAll(retirements.remove().files());
        }
        for (BlobFile file : files) {
            filesByNumber.remove(file.number());
            file.content().close();
        }
        return files;
    }

    @Override
    public void close() {
        filesByNumber.values().forEach(file -> file.content().close());
    }

    private Path getPath(int number) {
        return directory.resolve("cells-" + number + ".blob");
    }
}
