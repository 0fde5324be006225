package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;

/** An extent, and an interval that contains its keys. */
record Segment(KeyRange keys, Extent extent) {}
