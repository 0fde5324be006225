package io.rangeview.query.read;

/** How many result rows the partition with the serialized {@code partitionKey} has had, for {@code PER PARTITION LIMIT}. */
record PartitionProgress(byte[] partitionKey, long rowCount) {
    /** A view's partition can have the empty key too, and then also starts with no rows. */
    static final PartitionProgress NONE = new PartitionProgress(new byte[0], 0);
}
