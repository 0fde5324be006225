package io.rangeview.storage;

import io.rangeview.codec.ByteReader;

/** Reads a list of large cells in the order that is cheapest for the disk. One thread uses it at a time, while its snapshot is open. */
public interface LargeCellScan {
    /**
     * @param index of the cell's key in the list
     * @param bytes are as {@link StoreReader#get} returns them, but empty if the cell is missing. They are valid until the next read
     */
    record Value(int index, ByteReader bytes) {}

    /** Returns the value at {@code position} of that order. The positions of the calls must ascend from 0. */
    Value readValue(int position);
}
