package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;

/**
 * How a store gets rid of its damaged blocks.
 *
 * @param lostKeys the intervals in which rows may be missing afterwards
 * @param writes deletes those, and stores the rows again that are known to be newer than the damage
 */
public record RowSalvage(List<KeyRange> lostKeys, WriteSet writes) {
    public boolean losesKeys(KeyRange keys) {
        return lostKeys.stream().anyMatch(lost -> !lost.intersect(keys).isEmpty());
    }
}
