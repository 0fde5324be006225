package io.rangeview.server.directory;

import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Store;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the ranges of a damaged shared base store while {@code hasFreeSpace} is true, and omits the others. */
record BaseStoreCopier(
        RangeLayout layout,
        StoreRecovery.MemberPosition position,
        long memoryBytes,
        BooleanSupplier hasFreeSpace,
        BooleanSupplier isCancelled) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseStoreCopier.class);

    private static final class NoSpaceException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * Copies between the {@code base/} of two directories, and returns the number of omitted ranges.
     *
     * @param isResumed whether to copy only the ranges that an earlier call has omitted
     */
    int copyRanges(Path sourceDirectory, Path targetDirectory, boolean isResumed) {
        return new ReadErrorCheck(sourceDirectory, () -> position.memberCount() > 1, isCancelled)
                .runSalvage(sourceDirectory.resolve("base"), skipsReadErrors -> {
                    if (!isResumed) {
                        IoUtil.delete(targetDirectory.toFile(), false); // It may have the ranges of an earlier attempt.
                    }
                    return copyRanges(sourceDirectory, targetDirectory, isResumed, skipsReadErrors);
                });
    }

    private int copyRanges(Path sourceDirectory, Path targetDirectory, boolean isResumed, boolean skipsReadErrors) {
        try (RocksStores sourceStores = RocksStores.open(sourceDirectory, memoryBytes / 2);
                RocksStores targetStores = RocksStores.open(targetDirectory, memoryBytes / 2)) {
            Stores source = sourceStores.getBaseStore();
            Store target = targetStores.getBaseStore();
            int omittedCount = 0;
            List<Integer> ranges = new ArrayList<>(RangeKeyspace.listStoredRanges(source, layout));
            Collections.rotate(ranges, ranges.size() * position.index() / Math.max(1, position.memberCount()));
            for (int range : ranges) {
                var keyspace = new RangeKeyspace(layout, range);
                var omission = new RangeSalvage(source, target::write, keyspace).setSkipsReadErrors(skipsReadErrors);
                if (source.forRange(keyspace.getBounds()).hasOwnFiles() || (isResumed && !omission.isOmitted(target))) {
                    continue;
                }
                if (isResumed) {
                    // This deletes the rows of an unfinished copy or snapshot.
                    omission.omitRange(target);
                }
                if (!hasFreeSpace.getAsBoolean() || !tryCopyRange(source, target, keyspace, skipsReadErrors)) {
                    omission.omitRange(target);
                    omittedCount++;
                }
            }
            target.flush();
            if (!isResumed) {
                targetStores.getBaseRouter().copyCatalog(sourceStores.getBaseRouter());
            }
            return omittedCount;
        }
    }

    private boolean tryCopyRange(Store source, Store target, RangeKeyspace keyspace, boolean skipsReadErrors) {
        try {
            if (!new RangeSalvage(source, writes -> writeRecords(writes, target), keyspace)
                    .setSkipsReadErrors(skipsReadErrors)
                    .copyRange()) {
                LOGGER.warn("Range {}: a part of this replica is unreadable, so it will be replaced", keyspace.range());
            }
            return true;
        } catch (NoSpaceException _) {
            return false;
        }
    }

    private void writeRecords(WriteSet writes, Store target) {
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException("the node is stopping");
        }
        if (!hasFreeSpace.getAsBoolean()) {
            throw new NoSpaceException();
        }
        target.write(writes);
    }
}
