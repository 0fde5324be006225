package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;

/**
 * How a store gets rid of its damaged blocks.
 *
 * @param lostKeys the intervals in which rows may be missing afterwards
 * @param writes deletes those, and stores the rows again that the damaged blocks cannot have replaced
 * @param keepsIntactRows false if the damage is too wide for that, so that {@code writes} only deletes
 */
public record RowSalvage(List<KeyRange> lostKeys, WriteSet writes, boolean keepsIntactRows) {
    public boolean losesKeys(KeyRange keys) {
        return lostKeys.stream().anyMatch(lost -> !lost.intersect(keys).isEmpty());
    }
}
