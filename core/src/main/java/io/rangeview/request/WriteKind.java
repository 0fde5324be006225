package io.rangeview.request;

import io.rangeview.codec.ByteReader;

/** What a range does with an {@link EncodedWrite}. */
public enum WriteKind {
    /** Applies a {@link PartitionWrite}. */
    PLAIN,
    /** Applies a {@link PartitionWrite} if its conditions hold. */
    CONDITIONAL,
    /** Reports whether a part of a batch would be refused. Like the other batch kinds, it serves only releases up to 0.3.0. */
    BATCH_CHECK,
    /** Stores a {@code LoggedBatch}, and succeeds once every part is applied. */
    BATCH_LOG,
    /** A {@link #BATCH_PART} in a log of release 0.1.0, which dropped a part that exceeded a limit by half. */
    VERSION_1_BATCH_PART,
    /** Applies a part of a stored batch, which can no longer be refused. */
    BATCH_PART,
    /** Stores rows of a backup in a staged table. */
    RESTORE,
    /** Prevents the logging of a batch. It has a result if the range is delivering that batch, and then changes nothing. */
    BATCH_ABORT,
    /** Reports whether a {@link #PLAIN} write would be refused, and changes nothing. */
    CHECK,
    /** Stores a part of a transaction. The payload starts with its {@link PartitionWrite}. */
    PREPARE,
    /** Any later step of a transaction. */
    TRANSACTION_STEP,
    /** Applies a stored part of a committed transaction. No entry has this kind. */
    COMMITTED_PART,
    /** Stores changes of the primary in its standby. It needs feature version 8. */
    STANDBY_IMAGES,

    /** Makes the rows count that a bulk load has stored in staged tables. It needs feature version 8. */
    SEAL;

    private static final WriteKind[] KINDS = values();

    public boolean isCheck() {
        return this == CHECK || this == BATCH_CHECK;
    }

    public boolean isBatchPart() {
        return this == COMMITTED_PART || this == BATCH_PART || this == VERSION_1_BATCH_PART;
    }

    public boolean isTransactionRequest() {
        return this == PREPARE || this == TRANSACTION_STEP;
    }

    /** Returns whether admission control may refuse it. The other kinds end work that it has admitted, and so release locks. */
    public boolean isRefusable() {
        return this != TRANSACTION_STEP && !isBatchPart();
    }

    public boolean hasPartitionWrite() {
        return this != BATCH_LOG
                && this != RESTORE
                && this != STANDBY_IMAGES
                && this != SEAL
                && this != BATCH_ABORT
                && this != TRANSACTION_STEP;
    }

    public static WriteKind readFrom(ByteReader reader) {
        return reader.readEnum(KINDS);
    }
}
