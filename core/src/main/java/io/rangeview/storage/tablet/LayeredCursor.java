package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource.RecordCursor;
import io.rangeview.storage.Scan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Merges layers of records within one scan. The layers are added newest first, before the first {@link #next}. For each key it returns the
 * newest record, which may be a deletion, and it omits the records that a newer layer's range deletion covers.
 */
final class LayeredCursor implements RecordCursor {
    /** Decides how the blocks of an extent are read. */
    @FunctionalInterface
    interface CursorOpener {
        CursorOpener STREAMING = (segment, scan) -> new ExtentCursor(segment.extent(), scan);

        ExtentCursor openCursor(Segment segment, Scan scan);
    }

    /** The cursors of one layer, in the order of the scan. A finished one is dropped, with its window. */
    private static final class Layer {
        final int age;
        final Queue<RecordCursor> laterCursors;
        RecordCursor cursor;
        ByteSlice key;

        Layer(int age, Queue<RecordCursor> cursors, ByteSlice initialKey) {
            this.age = age;
            this.cursor = cursors.remove();
            this.laterCursors = cursors;
            this.key = initialKey;
        }

        boolean tryAdvance() {
            while (!cursor.next()) {
                if (laterCursors.isEmpty()) {
                    return false;
                }
                cursor = laterCursors.remove();
            }
            key = cursor.getKey();
            return true;
        }
    }

    private final Scan scan;
    private final CursorOpener opener;
    private final ByteSlice noKey = new ByteSlice();
    private final List<KeyRange> deletions = new ArrayList<>(0);

    /** The parts of the scan that {@code deletions} leave. */
    private List<Scan> visibleParts;

    /** Once it has started, the layers that have a record. The last one has the first key, and is the newest of those with that key. */
    private final List<Layer> layers = new ArrayList<>();

    private boolean hasStarted;

    LayeredCursor(Scan scan, CursorOpener opener) {
        this.opener = opener;
        this.scan = scan;
        this.visibleParts = scan.isEmpty() ? List.of() : List.of(scan);
    }

    /** Adds the first layer. The caller closes {@code records}. */
    void addNewestLayer(RecordCursor records, List<KeyRange> rangeDeletions) {
        addCursors(List.of(records));
        addRangeDeletions(rangeDeletions);
    }

    void addRun(Run run) {
        List<RecordCursor> cursors = new ArrayList<>(1);
        for (Scan part : visibleParts) {
            List<Segment> segments = run.listSegments(new KeyRange(part.start(), part.end()));
            for (Segment segment : scan.isReversed() ? segments.reversed() : segments) {
                cursors.add(opener.openCursor(segment, part));
            }
        }
        addCursors(cursors);
        addRangeDeletions(run.listDeletions(new KeyRange(scan.start(), scan.end())));
    }

    void addExtent(Segment segment) {
        List<RecordCursor> cursors = new ArrayList<>(1);
        visibleParts.forEach(part -> cursors.add(opener.openCursor(segment, part)));
        addCursors(cursors);
    }

    /** Returns the range deletions of all layers, within the scan. They may overlap. */
    List<KeyRange> listRangeDeletions() {
        return deletions;
    }

    @Override
    public boolean next() {
        if (!hasStarted) {
            hasStarted = true;
            List<Layer> addedLayers = List.copyOf(layers);
            layers.clear();
            addedLayers.forEach(this::advanceLayer);
        } else if (!layers.isEmpty()) {
            Layer current = layers.removeLast();
            while (!layers.isEmpty() && layers.getLast().key.compareBytes(current.key) == 0) {
                advanceLayer(layers.removeLast());
            }
            advanceLayer(current);
        }
        return !layers.isEmpty();
    }

    @Override
    public ByteSlice getKey() {
        return layers.getLast().key;
    }

    @Override
    public boolean isDeletion() {
        return layers.getLast().cursor.isDeletion();
    }

    @Override
    public ByteSlice getValue() {
        return layers.getLast().cursor.getValue();
    }

    @Override
    public void close() {}

    private void addCursors(List<RecordCursor> cursors) {
        if (!cursors.isEmpty()) {
            layers.add(new Layer(layers.size(), new ArrayDeque<>(cursors), noKey));
        }
    }

    private void addRangeDeletions(List<KeyRange> rangeDeletions) {
        if (!rangeDeletions.isEmpty()) {
            var keys = new KeyRange(scan.start(), scan.end());
            rangeDeletions.forEach(deletion -> deletions.add(deletion.intersect(keys)));
            visibleParts = scan.subtractRanges(deletions);
        }
    }

    /** Most records come from one layer, which stays the last. So that is tried before the binary search. */
    private void advanceLayer(Layer layer) {
        if (!layer.tryAdvance()) {
            return;
        }
        int low = 0;
        int high = layers.size();
        for (int middle = high - 1; low < high; middle = (low + high) >>> 1) {
            if (precedes(layer, layers.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        layers.add(low, layer);
    }

    private boolean precedes(Layer layer, Layer other) {
        int order = layer.key.compareBytes(other.key);
        return order == 0 ? layer.age < other.age : (order < 0) != scan.isReversed();
    }
}
