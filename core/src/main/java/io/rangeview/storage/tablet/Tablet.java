package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a key interval, as of one run.
 *
 * @param main has no deletions, and is null if it would be empty
 * @param deltas the changes since {@code main} was written, newest first; none without {@code main}
 * @param deltaWrittenBytes the total size of all delta extents since then
 */
record Tablet(KeyRange keys, long runNumber, @Nullable Extent main, List<Extent> deltas, long deltaWrittenBytes) {
    static Tablet ofMainExtent(KeyRange keys, long runNumber, @Nullable Extent main) {
        return new Tablet(keys, runNumber, main, List.of(), 0);
    }

    boolean includesRun(Run run) {
        return run.number() <= runNumber;
    }

    int getMainBytes() {
        return main == null ? 0 : main.getByteCount();
    }

    int getDeltaBytes() {
        return deltas.stream().mapToInt(Extent::getByteCount).sum();
    }

    /** Adds the extents as the oldest layers of {@code records}. */
    void addExtentsTo(LayeredCursor records) {
        listExtents().forEachOrdered(records::addExtent);
    }

    /** The newest comes first. */
    Stream<Segment> listExtents() {
        return Stream.concat(deltas.stream(), Stream.ofNullable(main)).map(extent -> new Segment(keys, extent));
    }
}
