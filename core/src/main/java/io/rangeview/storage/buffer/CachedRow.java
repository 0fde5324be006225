package io.rangeview.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.rangeview.codec.Checksums;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The record at {@code offset} in the memory of a {@link RowCacheShard}, whose lock the caller holds.
 *
 * <pre>
 * address of the next record in its hash chain (4 bytes), key hash (4), CRC-32C of the uncompressed value (4), record size (2), key length (2),
 * value length (2), stored value length (2), dictionary id or 0 if uncompressed (2), use count (1), key, stored value, spare bytes
 * </pre>
 */
record CachedRow(MemorySegment memory, long offset) {
    static final int HEADER_BYTES = 23;

    private static final int HASH_OFFSET = 4;
    private static final int CHECKSUM_OFFSET = 8;
    private static final int SIZE_OFFSET = 12;
    private static final int KEY_LENGTH_OFFSET = 14;
    private static final int VALUE_LENGTH_OFFSET = 16;
    private static final int STORED_LENGTH_OFFSET = 18;
    private static final int DICTIONARY_OFFSET = 20;
    private static final int USE_COUNT_OFFSET = 22;
    private static final int NO_DICTIONARY = 0;

    /** A copy of a record's value, which can be decoded without the lock. */
    record StoredValue(byte[] bytes, int dictionaryId, int valueLength, int checksum) {
        /** Returns null if the value is damaged, or its dictionary has been discarded. */
        byte @Nullable [] decodeValue(RowCompressor compressor) {
            byte[] value = dictionaryId == NO_DICTIONARY
                    ? bytes
                    : compressor.decompressValue(dictionaryId, bytes, valueLength);
            return value != null && Checksums.computeCrc32c(value) == checksum ? value : null;
        }
    }

    /** Returns the offset of the field that holds the address of the next record. */
    long getLinkOffset() {
        return offset;
    }

    int getHash() {
        return memory.get(JAVA_INT_UNALIGNED, offset + HASH_OFFSET);
    }

    int getSize() {
        return readShort(SIZE_OFFSET);
    }

    int getUseCount() {
        return memory.get(JAVA_BYTE, offset + USE_COUNT_OFFSET);
    }

    void setUseCount(int useCount) {
        memory.set(JAVA_BYTE, offset + USE_COUNT_OFFSET, (byte) useCount);
    }

    byte[] copyKey() {
        return copyBytes(offset + HEADER_BYTES, readShort(KEY_LENGTH_OFFSET));
    }

    boolean hasKey(byte[] key) {
        return MemorySegment.mismatch(
                        memory, offset + HEADER_BYTES, getValueOffset(), MemorySegment.ofArray(key), 0, key.length)
                < 0;
    }

    StoredValue copyValue() {
        return new StoredValue(
                copyBytes(getValueOffset(), readShort(STORED_LENGTH_OFFSET)),
                readShort(DICTIONARY_OFFSET),
                readShort(VALUE_LENGTH_OFFSET),
                memory.get(JAVA_INT_UNALIGNED, offset + CHECKSUM_OFFSET));
    }

    boolean isDecodable(RowCompressor compressor) {
        int dictionaryId = readShort(DICTIONARY_OFFSET);
        return dictionaryId == NO_DICTIONARY || compressor.hasDictionary(dictionaryId);
    }

    void initializeRecord(int size, int hash, byte[] key) {
        memory.set(JAVA_INT_UNALIGNED, offset + HASH_OFFSET, hash);
        setUseCount(0);
        writeShort(SIZE_OFFSET, size);
        writeShort(KEY_LENGTH_OFFSET, key.length);
        MemorySegment.copy(key, 0, memory, JAVA_BYTE, offset + HEADER_BYTES, key.length);
    }

    boolean isCompressed() {
        return readShort(DICTIONARY_OFFSET) != NO_DICTIONARY;
    }

    /** Stores {@code compressedValue}, or {@code value} if that is null. It must fit. */
    void writeValue(byte[] value, byte @Nullable [] compressedValue, int dictionaryId) {
        memory.set(JAVA_INT_UNALIGNED, offset + CHECKSUM_OFFSET, Checksums.computeCrc32c(value));
        writeShort(VALUE_LENGTH_OFFSET, value.length);
        if (compressedValue == null) {
            writeStoredValue(value, NO_DICTIONARY);
        } else {
            writeStoredValue(compressedValue, dictionaryId);
        }
    }

    /** Shrinks this record, if its value compresses and is not compressed yet. */
    void compressValue(RowCompressor compressor) {
        byte[] compressedValue =
                isCompressed() ? null : compressor.compressValue(copyValue().bytes());
        if (compressedValue != null) {
            writeStoredValue(compressedValue, compressor.getDictionaryId());
            writeShort(SIZE_OFFSET, HEADER_BYTES + readShort(KEY_LENGTH_OFFSET) + compressedValue.length);
        }
    }

    private void writeStoredValue(byte[] bytes, int dictionaryId) {
        writeShort(STORED_LENGTH_OFFSET, bytes.length);
        writeShort(DICTIONARY_OFFSET, dictionaryId);
        MemorySegment.copy(bytes, 0, memory, JAVA_BYTE, getValueOffset(), bytes.length);
    }

    private long getValueOffset() {
        return offset + HEADER_BYTES + readShort(KEY_LENGTH_OFFSET);
    }

    private byte[] copyBytes(long sourceOffset, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, JAVA_BYTE, sourceOffset, bytes, 0, length);
        return bytes;
    }

    private int readShort(int fieldOffset) {
        return memory.get(JAVA_CHAR_UNALIGNED, offset + fieldOffset);
    }

    private void writeShort(int fieldOffset, int value) {
        memory.set(JAVA_CHAR_UNALIGNED, offset + fieldOffset, (char) value);
    }
}
