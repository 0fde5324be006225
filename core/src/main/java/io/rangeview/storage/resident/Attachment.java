package io.rangeview.storage.resident;

import org.jspecify.annotations.Nullable;

/**
 * The parts of a record that are on the heap. Nobody changes its arrays.
 *
 * @param key is null unless the record is <em>external</em>: too large for its page
 * @param value is empty unless the record is external
 */
@SuppressWarnings("ArrayRecordComponent")
record Attachment(
        byte @Nullable [] key, byte[] value, @Nullable OldVersion oldVersions) {
    static final byte[] NO_BYTES = {};

    /** Returns {@code attachment} with other old versions, or null if nothing would be left of it. */
    static @Nullable Attachment withOldVersions(@Nullable Attachment attachment, @Nullable OldVersion oldVersions) {
        if (attachment != null && attachment.key != null) {
            return new Attachment(attachment.key, attachment.value, oldVersions);
        }
        return oldVersions == null ? null : new Attachment(null, NO_BYTES, oldVersions);
    }

    int getExternalBytes() {
        return key == null ? 0 : key.length + value.length;
    }
}
