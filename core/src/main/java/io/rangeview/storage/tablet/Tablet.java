package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a key interval, as of one run.
 *
 * @param main has no deletions, and is null if it would be empty
 * @param delta the changes since {@code main} was written; null without {@code main}
 * @param deltaWrittenBytes the total size of all delta extents since then
 */
record Tablet(
        KeyRange keys,
        long runNumber,
        @Nullable Extent main,
        @Nullable Extent delta,
        long deltaWrittenBytes) {
    static Tablet ofMainExtent(KeyRange keys, long runNumber, @Nullable Extent main) {
        return new Tablet(keys, runNumber, main, null, 0);
    }

    boolean includesRun(Run run) {
        return run.number() <= runNumber;
    }

    int getMainBytes() {
        return main == null ? 0 : main.getByteCount();
    }

    int getDeltaBytes() {
        return delta == null ? 0 : delta.getByteCount();
    }

    /** Adds the extents as the oldest layers of {@code records}. */
    void addExtentsTo(LayeredCursor records) {
        listExtents().forEachOrdered(records::addExtent);
    }

    /** The newest comes first. */
    Stream<Segment> listExtents() {
        return Stream.of(delta, main).filter(Objects::nonNull).map(extent -> new Segment(keys, extent));
    }
}
