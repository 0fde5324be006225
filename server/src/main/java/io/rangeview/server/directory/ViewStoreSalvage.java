package io.rangeview.server.directory;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.Family;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.TableFiles;
import io.rangeview.storage.rocks.TableFiles.TableFile;
import io.rangeview.table.row.RowStorage;
import io.rangeview.view.subscriber.LostViewRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Limits the damage of a closed view store to the view ranges in its damaged table files. The node then copies those from their peers. */
record ViewStoreSalvage(Path directory, RangeLayout layout) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewStoreSalvage.class);
    private static final String SALVAGED_FILE = "salvaged";

    /** After a second failure within this time all files are checked, so that each further one does not cost a restart. */
    private static final Duration RECURRENCE_INTERVAL = Duration.ofHours(1);

    /**
     * Removes the damaged files and the ranges that they hold, and then the store's mark. This may be repeated after a crash.
     *
     * @return false if the whole store must be replaced
     */
    boolean tryRemoveDamagedFiles() throws IOException {
        List<String> markedNames = DamageMark.readMark(directory).tableFileNames();
        if (markedNames.isEmpty()) {
            return false;
        }
        Path salvagedFile = directory.resolve(SALVAGED_FILE);
        boolean isRecurring =
                System.currentTimeMillis() - salvagedFile.toFile().lastModified() < RECURRENCE_INTERVAL.toMillis();
        try (TableFiles files = new TableFiles(directory, RocksOptions.Role.VIEW)) {
            List<TableFile> damagedFiles = files.listFiles().stream()
                    .filter(file ->
                            markedNames.contains(file.path().getFileName().toString())
                                    || Files.notExists(file.path())
                                    || (isRecurring && !file.isIntact()))
                    .toList();
            if (files.hasTablets()
                    || (isRecurring && damagedFiles.isEmpty())
                    || !damagedFiles.stream().allMatch(ViewStoreSalvage::isReplaceable)) {
                return false;
            }
            removeFiles(files, damagedFiles);
        } catch (CorruptionException exception) {
            LOGGER.warn("Cannot keep any range of the view store: {}", exception.getMessage());
            return false;
        }
        Files.move(directory.resolve(RangeDirectories.DAMAGED_FILE), salvagedFile, StandardCopyOption.ATOMIC_MOVE);
        Directories.sync(directory);
        return true;
    }

    /** Creates a store whose ranges wait for their peers. After a crash before its end, the node builds them from the base instead. */
    void createEmptyStore() throws IOException {
        ClusterMetadata metadata = MetadataRecovery.readMetadata(
                new ChecksummedFile(directory.resolveSibling(DataDirectory.METADATA_FILE)));
        if (metadata != null) {
            long nodeId = NodeIdentity.fromBytes(
                            Files.readAllBytes(directory.resolveSibling(DataDirectory.IDENTITY_FILE)))
                    .nodeId();
            LostViewRanges lostRanges = new LostViewRanges(layout);
            metadata.schema()
                    .getViews()
                    .forEach(view -> lostRanges.addView(view.id(), metadata.findViewRanges(nodeId)));
            try (TableFiles files = new TableFiles(directory, RocksOptions.Role.VIEW)) {
                files.removeFiles(List.of(), lostRanges.getWrites());
            }
        }
    }

    private void removeFiles(TableFiles files, List<TableFile> damagedFiles) {
        LostViewRanges lostRanges = new LostViewRanges(layout);
        lostRanges.addStoredRanges(
                files.getReader(), id -> damagedFiles.stream().anyMatch(file -> holdsRows(file, id.getKeys(layout))));
        damagedFiles.forEach(file -> RowStorage.deleteRows(file.getKeys(), lostRanges.getWrites()));
        files.removeFiles(damagedFiles, lostRanges.getWrites());
        LOGGER.warn(
                "Removed {} damaged table files of the view store; {} view ranges will be replaced",
                damagedFiles.size(),
                lostRanges.getIds().size());
    }

    /** The start of a range is no row's key, but can be the end of a deletion. */
    private static boolean holdsRows(TableFile file, KeyRange rangeKeys) {
        return Arrays.compareUnsigned(file.firstKey(), rangeKeys.end()) < 0
                && Arrays.compareUnsigned(file.lastKey(), rangeKeys.start()) > 0;
    }

    private static boolean isReplaceable(TableFile file) {
        return file.isRemovable() && (file.family() == Family.ROWS || file.family() == Family.LARGE_CELLS);
    }
}
