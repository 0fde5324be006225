package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** The unread part of a statement's key ranges: {@code remainingKeys} of the one at {@code rangeIndex}, and all later. */
record ScanPosition(int rangeIndex, KeyRange remainingKeys) {
    /** Returns the non-empty parts of {@code ranges} from this position to {@code end}. */
    List<KeyRange> listKeysUpTo(ScanPosition end, List<KeyRange> ranges, boolean isReversed) {
        List<KeyRange> scannedRanges = new ArrayList<>();
        for (int index = rangeIndex; index <= end.rangeIndex; index++) {
            KeyRange keys = index == rangeIndex ? remainingKeys : ranges.get(index);
            if (index == end.rangeIndex) {
                keys = isReversed ? keys.withStart(end.remainingKeys.end()) : keys.withEnd(end.remainingKeys.start());
            }
            scannedRanges.add(keys);
        }
        scannedRanges.removeIf(KeyRange::isEmpty);
        return scannedRanges;
    }

    /** Returns the parts of {@code ranges} that a forward scan reads before this position. */
    List<KeyRange> listEarlierKeys(List<KeyRange> ranges) {
        return new ScanPosition(0, ranges.getFirst()).listKeysUpTo(this, ranges, false);
    }

    List<KeyRange> listLaterKeys(List<KeyRange> ranges) {
        List<KeyRange> laterRanges = new ArrayList<>(ranges.subList(rangeIndex, ranges.size()));
        laterRanges.set(0, remainingKeys);
        return laterRanges;
    }

    /** Returns the part of {@code keys} that starts at {@code resumeKey}, or ends there in a reversed scan. */
    static KeyRange narrowKeys(KeyRange keys, byte[] resumeKey, boolean isReversed) {
        return keys.intersect(isReversed ? keys.withEnd(resumeKey) : keys.withStart(resumeKey));
    }
}
