package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;

/** The unread part of a statement's key ranges: {@code remainingKeys} of the one at {@code rangeIndex}, and all later. */
record ScanPosition(int rangeIndex, KeyRange remainingKeys) {}
