package io.rangeview.storage.resident;

/** The <em>tag</em> in a record's slot: epoch (45 bits), dictionary id (7), use count (3) and flags (9). */
final class Tags {
    /** The record states that its key has no value. */
    static final int DELETION = 1;

    /** From the leaf's gap epoch on, no key between this record and the next one, or the leaf's end, has a value. */
    static final int GAP = 2;

    /** The tier and the range deletions imply this version. No checkpoint writes it, and it may be evicted at any time. */
    static final int CACHED = 4;

    /** The record only ends a gap, and states nothing about its own key. It is also a cached deletion. */
    static final int BOUNDARY = 8;

    /** The record was inserted into a gap, and not changed since. So its key had no value from the gap epoch to the record's epoch. */
    static final int ABSENT_BEFORE = 16;

    /** The key had no value before the record's flush period. So a deletion in that period need not be checkpointed. */
    static final int NEW_KEY = 32;

    /** The record's value is in {@link OverflowPages}. */
    static final int EXTERNAL = 64;

    /** The {@link VersionLog} may have versions of the key. */
    static final int OLD_VERSIONS = 128;

    /** A full cache has loaded the row for a key that had not missed recently. Unless it is used twice, it is evicted first. */
    static final int PROBATIONARY = 256;

    static final int MAX_USE_COUNT = 7;
    static final int NO_DICTIONARY = 0;

    /** The dictionary id of an uncompressed value that compression did not shrink. */
    static final int INCOMPRESSIBLE = 127;

    private static final int USE_SHIFT = 9;
    private static final int DICTIONARY_SHIFT = 12;
    private static final int EPOCH_SHIFT = 19;

    private Tags() {}

    static long createTag(long epoch, int flags, int useCount) {
        return epoch << EPOCH_SHIFT | (long) useCount << USE_SHIFT | flags;
    }

    /** Returns whether {@code tag} has any of {@code flags}. */
    static boolean hasFlag(long tag, int flags) {
        return (tag & flags) != 0;
    }

    static long getEpoch(long tag) {
        return tag >>> EPOCH_SHIFT;
    }

    static int getUseCount(long tag) {
        return (int) (tag >>> USE_SHIFT) & MAX_USE_COUNT;
    }

    static long withUseCount(long tag, int useCount) {
        return (tag & ~((long) MAX_USE_COUNT << USE_SHIFT)) | (long) Math.min(useCount, MAX_USE_COUNT) << USE_SHIFT;
    }

    /** Returns whether the row is {@link #PROBATIONARY}, and has had no second use. */
    static boolean isProbationary(long tag) {
        return hasFlag(tag, PROBATIONARY) && getUseCount(tag) == 0;
    }

    static int getDictionaryId(long tag) {
        return (int) (tag >>> DICTIONARY_SHIFT) & INCOMPRESSIBLE;
    }

    /** {@code tag} must have {@link #NO_DICTIONARY}. */
    static long withDictionaryId(long tag, int dictionaryId) {
        return tag | (long) dictionaryId << DICTIONARY_SHIFT;
    }

    static boolean isCompressed(long tag) {
        int dictionaryId = getDictionaryId(tag);
        return dictionaryId != NO_DICTIONARY && dictionaryId != INCOMPRESSIBLE;
    }
}
