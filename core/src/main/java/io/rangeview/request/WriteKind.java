package io.rangeview.request;

import io.rangeview.codec.ByteReader;

/** What a range does with an {@link EncodedWrite}. */
public enum WriteKind {
    /** Applies a {@link PartitionWrite}. */
    PLAIN,
    /** Applies a {@link PartitionWrite} if its conditions hold. */
    CONDITIONAL,
    /** Reports whether a part of a batch would be refused, and changes nothing. */
    BATCH_CHECK,
    /** Stores a {@link LoggedBatch}, and succeeds once every part is applied. */
    BATCH_LOG,
    /** Applies a part of a stored batch, which can no longer be refused. */
    BATCH_PART;

    private static final WriteKind[] KINDS = values();

    public static WriteKind readFrom(ByteReader reader) {
        return reader.readEnum(KINDS);
    }
}
