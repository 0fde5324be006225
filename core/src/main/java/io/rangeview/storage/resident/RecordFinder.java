package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** Reads one resident record optimistically. */
final class RecordFinder {
    /** The result of a search. */
    enum Outcome {
        /** The value is in the caller's buffer, or in a new array. */
        FOUND,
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
        long hash = tree.computeHintHash(key);
        long hint = tree.getHints().findHint(hash);
        Leaf leaf = tree.findHintedLeaf(hint);
        long stamp = LeafLatch.NO_STAMP;
        if (leaf != null) {
            Prefetch.keepLoads(leaf.prefetchFields() + tree.prefetchHintedRecord(hint));
            stamp = leaf.isReadableIn(tree) ? leaf.tryStartRead() : stamp;
        }
        if (leaf != null && stamp != LeafLatch.NO_STAMP) {
            int index = leaf.findHintedSlot(hint, key);
            if (index >= 0 || leaf.containsKey(key)) {
                index = index >= 0 ? index : leaf.findKey(key);
                Outcome outcome = tryReadLeaf(memory, leaf, stamp, index, key, view, buffer, value);
                if (outcome != null) {
                    updateHint(hash, hint, leaf, index);
                    return outcome;
                }
            }
        }
        LeafDirectory directory = tree.getDirectory();
        for (int attempt = 0; ; attempt++) {
            long directoryStamp = directory.tryStartRead();
            leaf = directory.findLeaf(key, true);
            stamp = leaf == null ? LeafLatch.NO_STAMP : leaf.tryStartRead();
            if (leaf != null
                    && stamp != LeafLatch.NO_STAMP
                    && (directory.validateRead(directoryStamp) || leaf.containsKey(key))) {
                int index = leaf.findKey(key);
                Outcome outcome = tryReadLeaf(memory, leaf, stamp, index, key, view, buffer, value);
                if (outcome != null) {
                    updateHint(hash, hint, leaf, index);
                    return outcome;
                }
            }
            memory.health().backOff(attempt);
        }
    }

    /** The hint of a missing key leads its load or its insert to the leaf. The hint of a change log belongs to its writer. */
    private static void updateHint(long hash, long hint, Leaf leaf, int position) {
        if (leaf.getTree().getPolicy() != LeafTree.CachePolicy.NONE) {
            leaf.getTree().getHints().updateHint(hash, hint, leaf, Math.max(0, position));
        }
    }

    /** Returns a value that was found without a buffer in an array of its length. */
    static byte[] takeValue(ByteSlice value) {
        return value.getLength() == value.getArray().length ? value.getArray() : value.toByteArray();
    }

    static StorageException createChecksumFailure(long tag) {
        return new StorageException(
                "an unflushed record of epoch " + Tags.getEpoch(tag) + " has a checksum mismatch in memory");
    }

    /** Returns null if the leaf has changed since {@code stamp}. {@code index} is the result of {@link Leaf#findKey}. */
    private static @Nullable Outcome tryReadLeaf(
            ResidentMemory memory,
            Leaf leaf,
            long stamp,
            int index,
            ByteSlice key,
            ReadView view,
            byte[] buffer,
            @Nullable ByteSlice value) {
        if (index < 0) {
            boolean isAbsent = view.usesGaps(leaf) && leaf.hasGapBefore(~index);
            return !leaf.validateRead(stamp) ? null : isAbsent ? Outcome.ABSENT : Outcome.UNKNOWN;
        }
        LeafTree tree = leaf.getTree();
        long tag = leaf.getTag(index);
        if (!view.usesRecord(tag)) {
            boolean isAbsent = Tags.hasFlag(tag, Tags.ABSENT_BEFORE) && view.usesGaps(leaf);
            if (!leaf.validateRead(stamp)) {
                return null;
            }
            return view.mayUseOldVersion(tag)
                    ? tryReadOldVersion(memory, tree, key, view, value)
                    : isAbsent ? Outcome.ABSENT : Outcome.UNKNOWN;
        }
        leaf.recordUse(index, 1);
        if (Tags.hasFlag(tag, Tags.DELETION) || value == null) {
            Outcome outcome = Tags.hasFlag(tag, Tags.DELETION) ? Outcome.ABSENT : Outcome.FOUND;
            return leaf.validateRead(stamp) ? outcome : null;
        }
        long recordAddress = leaf.getRecordAddress(index);
        long header = RecordFormat.readHeader(recordAddress);
        int length = RecordFormat.getValueLength(header);
        byte[] target = length <= buffer.length ? buffer : new byte[length];
        NativeMemory.readBytes(
                recordAddress + RecordFormat.HEADER_BYTES + RecordFormat.getKeyLength(header), target, 0, length);
        long freeCount = Tags.hasFlag(tag, Tags.EXTERNAL) ? tree.getOverflow().getFreeCount() : 0;
        if (!leaf.validateRead(stamp)) {
            return null;
        }
        if (RecordFormat.createHeader(tree.getStoredKey(key), value.setBytes(target, 0, length)) != header) {
            return handleDamage(view, tag);
        }
        return tryDecodeValue(memory, tree, view, tag, freeCount, value);
    }

    private static @Nullable Outcome tryReadOldVersion(
            ResidentMemory memory, LeafTree tree, ByteSlice key, ReadView view, @Nullable ByteSlice value) {
        VersionLog.Version version = view.findOldVersion(tree, key);
        return version == null ? Outcome.UNKNOWN : tryReadVersion(memory, tree, view, version, value);
    }

    /** Makes {@code value} refer to the value of an old version. It returns null if the version's overflow record has been released. */
    static @Nullable Outcome tryReadVersion(
            ResidentMemory memory,
            LeafTree tree,
            ReadView view,
            VersionLog.Version version,
            @Nullable ByteSlice value) {
        if (!RecordFormat.isIntact(version.record(), 0)) {
            return handleDamage(view, version.tag());
        }
        if (Tags.hasFlag(version.tag(), Tags.DELETION)) {
            return Outcome.ABSENT;
        }
        return value == null
                ? Outcome.FOUND
                : tryDecodeValue(
                        memory,
                        tree,
                        view,
                        version.tag(),
                        version.freeCount(),
                        RecordFormat.getStoredValue(version.record(), 0, value));
    }

    /** Replaces a stored value by the value. It returns null if the overflow record has been released since {@code freeCount}. */
    private static @Nullable Outcome tryDecodeValue(
            ResidentMemory memory, LeafTree tree, ReadView view, long tag, long freeCount, ByteSlice value) {
        if (!Tags.hasFlag(tag, Tags.EXTERNAL)) {
            memory.compressor().decompressValue(tag, value);
            return Outcome.FOUND;
        }
        OverflowPages.Content content =
                tree.getOverflow().tryReadRecord(RecordFormat.decodeLocation(value), freeCount, true);
        if (content == null) {
            return null;
        }
        byte[] bytes = content.value();
        if (bytes == null || !content.isIntact()) {
            return handleDamage(view, tag);
        }
        value.setBytes(bytes, 0, bytes.length);
        return Outcome.FOUND;
    }

    /** The tier has the clean records, so only a damaged dirty one is an error. */
    static Outcome handleDamage(ReadView view, long tag) {
        if (view.isInTier(tag)) {
            return Outcome.UNKNOWN;
        }
        throw createChecksumFailure(tag);
    }
}
