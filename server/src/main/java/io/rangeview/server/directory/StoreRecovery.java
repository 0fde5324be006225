package io.rangeview.server.directory;

import io.rangeview.codec.ErrorTag;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged store while the node's stores are closed. The node keeps its id, its Raft log and its other store. A view
 * store starts empty unless a {@link ViewStoreSalvage} repairs it,
 * and the shared base store with all that is readable of the old one. It takes over the range stores
 * unread; {@link RangeStoreSalvage} replaces those.
 *
 * <pre>
 * base/damaged, view/damaged             the reason why that store must be replaced
 * salvage/                               an unfinished copy of the base store
 * salvaged-base/                         a finished one, which the next start renames to base/
 * set-aside-base-N/, set-aside-view-N/   the damaged stores; only the operator deletes them
 * set-aside-base-N/incomplete-salvage     exists if ranges did not fit; each start copies those that still lack rows
 * </pre>
 */
public record StoreRecovery(Path dataDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreRecovery.class);
    private static final String DAMAGED_FILE = RangeDirectories.DAMAGED_FILE;
    private static final String BASE_DIRECTORY = "base";
    static final String SALVAGED_DIRECTORY = "salvaged-base";
    private static final String INCOMPLETE_FILE = "incomplete-salvage";

    /** The compactions of the copy get this fraction of the store's size. */
    private static final int COMPACTION_SPACE_DIVISOR = 4;

    /** The index of this node among the members. Each starts its copy at another range, so that they omit different ones. */
    public record MemberPosition(int index, int memberCount) {}

    /** Writes a {@link DamageMark} for the whole store. */
    public static void markDamaged(Path storeDirectory, String reason) {
        new DamageMark(reason, List.of()).writeMark(storeDirectory);
    }

    /**
     * Replaces the stores that are marked as damaged.
     *
     * @param memberPosition reads the stored metadata
     * @throws CorruptionException without a store directory, if the base store cannot be salvaged
     * @throws CancellationException once {@code isCancelled} is true; the next call then starts again
     */
    public void replaceDamagedStores(
            RangeLayout layout,
            long memoryBytes,
            DiskReservations disk,
            Supplier<MemberPosition> memberPosition,
            BooleanSupplier isCancelled) {
        try {
            var tabletSalvage = new TabletSalvage(dataDirectory, layout, memoryBytes);
            tabletSalvage.createMissingFiles();
            tabletSalvage.removeDamagedBlocks(false);
            Path viewDirectory = dataDirectory.resolve("view");
            var viewSalvage = new ViewStoreSalvage(viewDirectory, layout);
            if (Files.exists(viewDirectory.resolve(DAMAGED_FILE)) && !viewSalvage.tryRemoveDamagedFiles()) {
                setStoreAside(viewDirectory, "view");
                viewSalvage.createEmptyStore();
            }

            // A sole node keeps the damaged store, because no peer has the rows that the salvage deletes.
            if (Files.exists(dataDirectory.resolve(BASE_DIRECTORY).resolve(DAMAGED_FILE))
                    && memberPosition.get().memberCount() > 1) {
                tabletSalvage.removeDamagedBlocks(true);
            }
            Path temporaryDirectory = dataDirectory.resolve("salvage");
            deleteTemporaryDirectory(temporaryDirectory);
            if (Files.exists(dataDirectory.resolve(BASE_DIRECTORY).resolve(DAMAGED_FILE))) {
                MemberPosition position = memberPosition.get();
                // A sole node has no other source for an omitted range, so it uses all space.
                boolean mayOmitRanges = position.memberCount() > 1;
                BooleanSupplier hasFreeSpace = mayOmitRanges
                        ? createSpaceCheck(dataDirectory.resolve(BASE_DIRECTORY), disk)
                        : () -> disk.getFreeBytes() > 0;
                try {
                    salvageBaseStore(
                            temporaryDirectory,
                            new BaseStoreCopier(layout, position, memoryBytes, hasFreeSpace, isCancelled),
                            mayOmitRanges);
                    moveDurably(temporaryDirectory.resolve(BASE_DIRECTORY), SALVAGED_DIRECTORY);
                } finally {
                    IoUtil.delete(temporaryDirectory.toFile(), true);
                }
                installSalvagedStore();
            } else if (Files.exists(dataDirectory.resolve(BASE_DIRECTORY))) {
                for (Path source : listIncompleteSalvages()) {
                    resumeSalvage(
                            source,
                            temporaryDirectory,
                            new BaseStoreCopier(
                                    layout,
                                    memberPosition.get(),
                                    memoryBytes,
                                    createSpaceCheck(source, disk),
                                    isCancelled));
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot replace a store in " + dataDirectory + ": " + exception, exception);
        }
    }

    /** Returns whether the disk still holds a store whose copy did not fit. It blocks. */
    public boolean hasIncompleteSalvage() {
        return !listIncompleteSalvages().isEmpty();
    }

    /** Makes a finished copy the base store, if there is one. This may be repeated after a crash. */
    void installSalvagedStore() throws IOException {
        if (DataDirectory.isPresent(dataDirectory.resolve(SALVAGED_DIRECTORY))) {
            if (DataDirectory.isPresent(getRangeDirectory())) {
                Files.move(
                        getRangeDirectory(),
                        dataDirectory.resolve(SALVAGED_DIRECTORY).resolve(RangeDirectories.DIRECTORY),
                        StandardCopyOption.ATOMIC_MOVE);
                Directories.sync(dataDirectory.resolve(BASE_DIRECTORY));
            }
            Directories.sync(dataDirectory.resolve(SALVAGED_DIRECTORY));
            if (Files.exists(dataDirectory.resolve(BASE_DIRECTORY))) {
                setStoreAside(dataDirectory.resolve(BASE_DIRECTORY), BASE_DIRECTORY);
            }
            moveDurably(dataDirectory.resolve(SALVAGED_DIRECTORY), BASE_DIRECTORY);
        }
    }

    /** Returns whether the damage is in the view store or a range store, which the next start then omits. */
    private boolean isInOtherStore(CorruptionException damage) {
        Path directory = damage.getStoreDirectory();
        return directory != null
                && (directory.equals(dataDirectory.resolve("view")) || directory.startsWith(getRangeDirectory()));
    }

    Path getRangeDirectory() {
        return dataDirectory.resolve(BASE_DIRECTORY).resolve(RangeDirectories.DIRECTORY);
    }

    /** Returns the space that a copy of a store needs, with its compactions. */
    static long measureCopyBytes(Path storeDirectory) {
        long storeBytes = RangeDirectories.listEntries(storeDirectory).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        return storeBytes + storeBytes / COMPACTION_SPACE_DIVISOR;
    }

    private List<Path> listIncompleteSalvages() {
        File[] stores = dataDirectory
                .toFile()
                .listFiles(file ->
                        file.getName().startsWith("set-aside-base-") && new File(file, INCOMPLETE_FILE).exists());
        return stores == null
                ? List.of()
                : Stream.of(stores).map(File::toPath).sorted().toList();
    }

    private static BooleanSupplier createSpaceCheck(Path storeDirectory, DiskReservations disk) {
        boolean fitsWhole = disk.getFreeBytes() >= measureCopyBytes(storeDirectory);
        return () -> fitsWhole || disk.hasSpace(DiskPriority.PARTIAL_SALVAGE);
    }

    private void salvageBaseStore(Path targetDirectory, BaseStoreCopier copier, boolean mayOmitRanges)
            throws IOException {
        LOGGER.warn("Copying the readable content of the damaged base store to a new one");
        int omittedCount;
        try {
            omittedCount = copier.copyRanges(dataDirectory, targetDirectory, false);
        } catch (CorruptionException exception) {
            if (isInOtherStore(exception)) {
                throw exception;
            }
            throw new CorruptionException(
                    ErrorTag.UNSALVAGEABLE_BASE_STORE.tagMessage(
                            "the base store cannot be salvaged: " + exception.getMessage()),
                    exception);
        }
        if (omittedCount > 0 && !mayOmitRanges) {
            throw new IOException("No space left on device for a copy of the damaged base store");
        }
        if (omittedCount > 0) {
            DurableFiles.writeFile(dataDirectory.resolve(BASE_DIRECTORY).resolve(INCOMPLETE_FILE), new byte[0]);
            logOmittedRanges(omittedCount);
        }
    }

    private void resumeSalvage(Path source, Path temporaryDirectory, BaseStoreCopier copier) throws IOException {
        Files.createDirectories(temporaryDirectory);
        Files.createSymbolicLink(temporaryDirectory.resolve(BASE_DIRECTORY), source.toAbsolutePath());
        try {
            int omittedCount = copier.copyRanges(temporaryDirectory, dataDirectory, true);
            if (omittedCount == 0) {
                Files.delete(source.resolve(INCOMPLETE_FILE));
            } else {
                logOmittedRanges(omittedCount);
            }
        } catch (CorruptionException exception) {
            LOGGER.warn("Cannot copy the remaining ranges of {}: {}", source, exception.getMessage());
        } finally {
            deleteTemporaryDirectory(temporaryDirectory);
        }
    }

    /** {@link IoUtil#delete} would follow the link of {@link #resumeSalvage}. */
    private static void deleteTemporaryDirectory(Path directory) throws IOException {
        if (Files.isSymbolicLink(directory.resolve(BASE_DIRECTORY))) {
            Files.delete(directory.resolve(BASE_DIRECTORY));
        }
        IoUtil.delete(directory.toFile(), false);
    }

    private static void logOmittedRanges(int omittedCount) {
        LOGGER.warn(
                "The disk has no room for a copy of {} ranges of the damaged base store. Add space and restart this node,"
                        + " or delete set-aside-base-* if every table can be read",
                omittedCount);
    }

    void setStoreAside(Path storeDirectory, String storeName) throws IOException {
        String prefix = "set-aside-" + storeName + "-";
        int number = 1;
        while (Files.exists(dataDirectory.resolve(prefix + number))) {
            number++;
        }
        moveDurably(storeDirectory, prefix + number);
        LOGGER.warn("Moved the damaged store to {}", dataDirectory.resolve(prefix + number));
    }

    private void moveDurably(Path source, String targetName) throws IOException {
        Files.move(source, dataDirectory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        Directories.sync(dataDirectory);
    }
}
