package io.rangeview.server.directory;

import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.Store;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.tablet.TabletTier;
import io.rangeview.table.replica.LostBaseRows;
import io.rangeview.view.subscriber.LostViewRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Limits the damage of a closed store's tablets to the replicas with rows in the damaged blocks. The node then copies those from their peers. */
record TabletSalvage(Path dataDirectory, RangeLayout layout, long memoryBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(TabletSalvage.class);

    /** Replaces the missing files that the marks name by empty ones, so that both stores can be opened. Their extents then read as damaged. */
    void createMissingFiles() throws IOException {
        for (Path directory : List.of(dataDirectory.resolve("base"), dataDirectory.resolve("view"))) {
            for (String name : readMarkedNames(directory)) {
                if (TabletTier.isFileName(name) && Files.notExists(directory.resolve(name))) {
                    Files.createFile(directory.resolve(name));
                    Directories.sync(directory);
                }
            }
        }
    }

    /** Removes the damage that a store's mark names, and then the mark. It leaves any other mark. This may be repeated after a crash. */
    void removeDamagedBlocks(boolean isBase) throws IOException {
        Path directory = dataDirectory.resolve(isBase ? "base" : "view");
        List<String> names = readMarkedNames(directory);
        if (names.isEmpty() || !names.stream().allMatch(TabletTier::isSalvageableName)) {
            return;
        }
        try (RocksStores stores = RocksStores.open(dataDirectory, memoryBytes)) {
            Store store = isBase ? stores.getBaseStore() : stores.getViewStore();
            RowSalvage salvage = stores.planSalvage(directory, names).orElse(null);
            // A base row may be the last copy, so wide damage takes a copy of all that is readable.
            if (salvage == null
                    || (isBase && !(salvage.keepsIntactRows() && LostBaseRows.tryMarkRanges(store, layout, salvage)))) {
                return;
            }
            if (!isBase) {
                markViewRanges(store, salvage);
            }
            store.write(salvage.writes());
            store.flush();
        } catch (CorruptionException exception) {
            LOGGER.warn("Cannot limit the damage of {} to single blocks: {}", directory, exception.getMessage());
            return;
        }
        Files.delete(directory.resolve(RangeDirectories.DAMAGED_FILE));
        Directories.sync(directory);
        LOGGER.warn("Removed the damaged blocks of {}; the replicas that had rows in them will be replaced", directory);
    }

    private static List<String> readMarkedNames(Path directory) throws IOException {
        return Files.exists(directory.resolve(RangeDirectories.DAMAGED_FILE))
                ? DamageMark.readMark(directory).tableFileNames()
                : List.of();
    }

    private void markViewRanges(Store store, RowSalvage salvage) {
        LostViewRanges lostRanges = new LostViewRanges(layout);
        lostRanges.addStoredRanges(store, id -> salvage.losesKeys(id.getKeys(layout)));
        salvage.writes().addAll(lostRanges.getWrites());
    }
}
