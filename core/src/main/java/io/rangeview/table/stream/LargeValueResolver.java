package io.rangeview.table.stream;

import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Finds the large values that the images of one page refer to, in one store snapshot. It blocks on the disk. */
final class LargeValueResolver {
    private final ImageLog changeLog;
    private final ImageLog removalLog;

    private final Map<ByteBuffer, ChangeImage.LargeValue> imageValuesByReference = new HashMap<>();
    private final Map<ByteBuffer, byte[]> valuesByReference = new HashMap<>();
    private final Set<ByteBuffer> removedReferences = new HashSet<>();
    private final LongHashSet removedReferenceHashes = new LongHashSet();

    LargeValueResolver(ImageLog changeLog, ImageLog removalLog) {
        this.changeLog = changeLog;
        this.removalLog = removalLog;
    }

    void addValuesOf(ChangeImage image) {
        image.largeValues()
                .forEach(largeValue -> imageValuesByReference.put(ByteBuffer.wrap(largeValue.reference()), largeValue));
    }

    /** Loads the value of {@code cell} if the row at {@code rowKey} still has it, and otherwise leaves it to {@link #loadRemovedValues}. */
    void requestValue(byte[] rowKey, Cell cell) {
        ByteBuffer reference = ByteBuffer.wrap(cell.payload());
        if (valuesByReference.containsKey(reference) || imageValuesByReference.containsKey(reference)) {
            return;
        }

        StoreReader snapshot = changeLog.store();
        Cell currentCell = Cell.find(
                BaseRow.decodeLiveCells(snapshot.get(Family.ROWS, rowKey)).cells(), cell.columnId());
        if (currentCell != null && currentCell.isLarge() && reference.equals(ByteBuffer.wrap(currentCell.payload()))) {
            valuesByReference.put(reference, LargeCells.loadValue(snapshot, rowKey, cell));
            // Another row may have lost an equal value.
            removedReferences.remove(reference);
        } else {
            removedReferences.add(reference);
            removedReferenceHashes.add(Hashes.hashBytes(cell.payload()));
        }
    }

    /** Searches the images from the entry at {@code firstIndex} on for the other requested values. Returns false if a log has a gap.
     *
     * @param recordFilter as in {@link ImageLog#visitImages} */
    boolean loadRemovedValues(long firstIndex, IntPredicate recordFilter) {
        if (removedReferences.isEmpty()) {
            return true;
        }
        AtomicBoolean isComplete = new AtomicBoolean(true);
        return removalLog.visitImages(ImagePosition.afterEntry(firstIndex - 1), Long.MAX_VALUE, image -> {
                    ValueRemoval removal = ValueRemoval.readFrom(image.payload());
                    if (removedReferenceHashes.contains(removal.referenceHash())) {
                        isComplete.set(loadValuesAt(
                                new ImagePosition(image.position().index(), removal.ordinal()), recordFilter));
                    }
                    return isComplete.get() && !removedReferences.isEmpty();
                })
                && isComplete.get();
    }

    /** As {@link #findValue}, without copying a value out of its image. */
    @Nullable
    ByteBuffer borrowValue(Cell cell) {
        ChangeImage.LargeValue imageValue =
                cell.isLarge() ? imageValuesByReference.get(ByteBuffer.wrap(cell.payload())) : null;
        if (imageValue != null) {
            return imageValue.value().duplicate();
        }
        byte[] value = findValue(cell);
        return value == null ? null : ByteBuffer.wrap(value);
    }

    byte @Nullable [] findValue(Cell cell) {
        if (!cell.isLarge()) {
            return cell.payload();
        }
        ByteBuffer reference = ByteBuffer.wrap(cell.payload());
        ChangeImage.LargeValue imageValue = imageValuesByReference.remove(reference);
        if (imageValue != null) {
            valuesByReference.put(reference, imageValue.copyValue());
        }
        return valuesByReference.get(reference);
    }

    private boolean loadValuesAt(ImagePosition position, IntPredicate recordFilter) {
        return changeLog.visitImages(position.getPredecessor(), position.index(), recordFilter, image -> {
            for (ChangeImage.LargeValue largeValue :
                    ChangeImage.readFrom(image.payload()).largeValues()) {
                ByteBuffer reference = ByteBuffer.wrap(largeValue.reference());
                if (removedReferences.remove(reference)) {
                    valuesByReference.put(reference, largeValue.copyValue());
                }
            }
            return false;
        });
    }
}
