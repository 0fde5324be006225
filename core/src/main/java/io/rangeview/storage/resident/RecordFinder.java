package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** Reads one resident record optimistically. */
final class RecordFinder {
    /** The result of a search. */
    enum Outcome {
        /** The value is in the caller's buffer, or in a new array of its length. */
        COPIED,
        /** The value is a whole array that nobody may change. */
        SHARED,
        ABSENT,
        /** The range deletions and the tier decide. */
        UNKNOWN
    }

    private RecordFinder() {}

    /** Makes {@code value} refer to the value of {@code key}, which is copied to {@code buffer} if it fits. A null {@code value} copies nothing. */
    static Outcome findRecord(
            ResidentMemory memory,
            LeafTree tree,
            ByteSlice key,
            ReadView view,
            byte[] buffer,
            @Nullable ByteSlice value) {
        memory.health().checkUsable();
        LeafDirectory directory = tree.getDirectory();
        try {
            for (int attempt = 0; ; attempt++) {
                long directoryStamp = directory.tryStartRead();
                Leaf leaf = directory.findLeaf(key, true);
                long stamp = leaf == null ? LeafLatch.NO_STAMP : leaf.tryStartRead();
                if (leaf != null
                        && stamp != LeafLatch.NO_STAMP
                        && (directory.validateRead(directoryStamp) || leaf.containsKey(key))) {
                    Outcome outcome = tryReadLeaf(memory, leaf, stamp, key, view, buffer, value);
                    if (outcome != null) {
                        return outcome;
                    }
                }
                memory.health().backOff(attempt);
            }
        } catch (IllegalStateException exception) {
            memory.health().checkUsable();
            throw exception;
        }
    }

    /** Returns the value of a found record in an array that the caller owns. */
    static byte[] takeValue(Outcome outcome, ByteSlice value) {
        return outcome == Outcome.COPIED && value.getLength() == value.getArray().length
                ? value.getArray()
                : value.toByteArray();
    }

    static StorageException createChecksumFailure(long tag) {
        return new StorageException(
                "an unflushed record of epoch " + Tags.getEpoch(tag) + " has a checksum mismatch in memory");
    }

    /** Returns null if the leaf has changed since {@code stamp}. */
    private static @Nullable Outcome tryReadLeaf(
            ResidentMemory memory,
            Leaf leaf,
            long stamp,
            ByteSlice key,
            ReadView view,
            byte[] buffer,
            @Nullable ByteSlice value) {
        int index = leaf.findKey(key);
        if (index < 0) {
            boolean isAbsent = view.usesGaps(leaf) && leaf.hasGapBefore(~index);
            return !leaf.validateRead(stamp) ? null : isAbsent ? Outcome.ABSENT : Outcome.UNKNOWN;
        }
        long tag = leaf.getTag(index);
        boolean isInPage = leaf.getCapacity(index) > 0;
        if (!view.usesRecord(tag) || Tags.hasFlag(tag, Tags.DELETION) || !isInPage || value == null) {
            Outcome outcome = readWithoutPage(leaf, index, tag, view, value);
            return leaf.validateRead(stamp) ? outcome : null;
        }
        long header = leaf.getHeader(index);
        int length = RecordFormat.getValueLength(header);
        byte[] target = length <= buffer.length ? buffer : new byte[length];
        leaf.copyBytes(
                leaf.getRecordOffset(index) + RecordFormat.HEADER_BYTES + RecordFormat.getKeyLength(header),
                target,
                0,
                length);
        if (!leaf.validateRead(stamp)) {
            return null;
        }
        if (RecordFormat.createHeader(key, value.setBytes(target, 0, length)) != header) {
            if (view.isInTier(tag)) {
                return Outcome.UNKNOWN;
            }
            throw createChecksumFailure(tag);
        }
        leaf.recordUse(index, 1);
        memory.compressor().decompressValue(tag, value);
        return Outcome.COPIED;
    }

    private static Outcome readWithoutPage(Leaf leaf, int index, long tag, ReadView view, @Nullable ByteSlice value) {
        Attachment attachment = leaf.getAttachment(index);
        byte[] sharedValue;
        if (view.usesRecord(tag)) {
            leaf.recordUse(index, 1);
            byte[] externalValue = attachment == null ? Attachment.NO_BYTES : attachment.value();
            sharedValue = Tags.hasFlag(tag, Tags.DELETION) ? null : externalValue;
        } else {
            OldVersion version = view.findOldVersion(attachment);
            if (version == null) {
                return Tags.hasFlag(tag, Tags.ABSENT_BEFORE) && view.usesGaps(leaf) ? Outcome.ABSENT : Outcome.UNKNOWN;
            }
            sharedValue = version.value();
        }
        if (sharedValue == null) {
            return Outcome.ABSENT;
        }
        if (value != null) {
            value.setBytes(sharedValue, 0, sharedValue.length);
        }
        return Outcome.SHARED;
    }
}
