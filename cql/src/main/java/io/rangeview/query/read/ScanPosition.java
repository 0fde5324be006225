package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;

/** The unread part of a statement's key ranges: {@code remainingKeys} of the one at {@code rangeIndex}, and all later. */
record ScanPosition(int rangeIndex, KeyRange remainingKeys) {
    /** Returns the part of {@code keys} that starts at {@code resumeKey}, or ends there in a reversed scan. */
    static KeyRange narrowKeys(KeyRange keys, byte[] resumeKey, boolean isReversed) {
        return keys.intersect(isReversed ? keys.withEnd(resumeKey) : keys.withStart(resumeKey));
    }
}
