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

    /** Removes the damage that a store's mark names, and then the mark. It leaves any other mark. This may be repeated after a crash. */
    void removeDamagedBlocks(boolean isBase) throws IOException {
        Path directory = dataDirectory.resolve(isBase ? "base" : "view");
        Path markFile = directory.resolve(RangeDirectories.DAMAGED_FILE);
        List<String> names =
                Files.exists(markFile) ? DamageMark.readMark(directory).tableFileNames() : List.of();
        if (names.isEmpty() || !names.stream().allMatch(TabletTier::isExtentName)) {
            return;
        }
        try (RocksStores stores = RocksStores.open(dataDirectory, memoryBytes)) {
            Store store = isBase ? stores.getBaseStore() : stores.getViewStore();
            RowSalvage salvage = stores.planSalvage(directory, names).orElse(null);
            if (salvage == null || (isBase && !LostBaseRows.tryMarkRanges(store, layout, salvage))) {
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
        Files.delete(markFile);
        Directories.sync(directory);
        LOGGER.warn("Removed the damaged blocks of {}; the replicas that had rows in them will be replaced", directory);
    }

    private void markViewRanges(Store store, RowSalvage salvage) {
        LostViewRanges lostRanges = new LostViewRanges(layout);
        lostRanges.addStoredRanges(store, id -> salvage.losesKeys(id.getKeys(layout)));
        salvage.writes().addAll(lostRanges.getWrites());
    }
}
