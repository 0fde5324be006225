package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Writes that a {@link Store} applies atomically and in order, in one reusable buffer. Not thread-safe.
 *
 * <p>Keys, slices and small values are copied. A large value that is passed as an array is <em>adopted</em>: nobody may change that array
 * afterwards, and a store may keep it. The operations are read by index, into slices of the caller, which allocates nothing. Such a slice
 * is valid until {@link #clearOperations}.
 */
public final class WriteSet {
    /** The type of an operation. */
    public enum Kind {
        PUT,
        DELETE,
        /** Its key is the start of the range, and its value the end. */
        DELETE_RANGE
    }

    /** A copy of one write. */
    public sealed interface Operation {
        Family family();
    }

    public record Put(Family family, byte[] key, byte[] value) implements Operation {}

    public record Delete(Family family, byte[] key) implements Operation {}

    public record DeleteRange(Family family, byte[] start, byte[] end) implements Operation {}

    /** With assertions, which tests and the simulation enable, a slice that outlives its operation reads garbage. */
    private static final boolean OVERWRITES_RELEASED_BYTES = WriteSet.class.desiredAssertionStatus();

    private static final byte RELEASED_BYTE = (byte) 0xDB;
    private static final int MIN_ADOPTED_BYTES = 1024;
    private static final int MIN_CHUNK_BYTES = 512;

    /** A larger set has several chunks, so that its growth neither copies nor doubles its memory. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private static final int MAX_RETAINED_OPERATION_COUNT = 4096;
    private static final byte[] NO_BYTES = {};
    private static final Kind[] KINDS = Kind.values();
    private static final Family[] FAMILIES = Family.values();

    // The fields of an operation in the table. A value that is not adopted is in the array of its key.
    private static final int TYPE = 0;
    private static final int CHUNK_INDEX = 1;
    private static final int KEY_OFFSET = 2;
    private static final int KEY_LENGTH = 3;
    private static final int VALUE_LENGTH = 4;
    private static final int ADOPTED_INDEX = 5;
    private static final int VALUE_OFFSET = 6;
    private static final int FIELD_COUNT = 7;
    private static final int DEFERRABLE_FLAG = 0x80;
    private static final int NOT_ADOPTED = -1;

    /** The adopted index of an operation whose key and value are in an array of the caller. */
    private static final int SHARED = -2;

    /** The chunks, the shared arrays and the adopted values. */
    private List<byte[]> arrays = new ArrayList<>();

    private int[] table = {};
    private int operationCount;
    private byte[] chunk = NO_BYTES;
    private int chunkIndex = -1;
    private int chunkLength;
    private long byteCount;

    public void put(Family family, byte[] key, byte[] value) {
        put(family, key, 0, key.length, value);
    }

    /** Adopts {@code value} if it is large, or a large cell. */
    public void put(Family family, ByteSlice key, byte[] value) {
        put(family, key.getArray(), key.getOffset(), key.getLength(), value);
    }

    /** Copies {@code value}, whatever its size. */
    public void put(Family family, ByteSlice key, ByteSlice value) {
        if (family == Family.LARGE_CELLS || value.getLength() > MAX_CHUNK_BYTES / 8) {
            put(family, key, value.toByteArray());
        } else {
            addOperation(Kind.PUT, family, key.getArray(), key.getOffset(), key.getLength(), value.getLength());
            appendBytes(value.getArray(), value.getOffset(), value.getLength());
        }
    }

    /** Adds a put of {@link Family#ROWS} without a copy. Both slices must be of one array, which nobody may change until {@link #clearOperations}. */
    @SuppressWarnings("ReferenceEquality")
    public void putSharedRow(ByteSlice key, ByteSlice value) {
        if (key.getArray() != value.getArray()) {
            throw new IllegalArgumentException("key and value must be slices of one array");
        }
        if (arrays.isEmpty() || arrays.getLast() != key.getArray()) {
            arrays.add(key.getArray());
        }
        int row = addRow(Kind.PUT, Family.ROWS, arrays.size() - 1, key.getOffset(), key.getLength(), value.getLength());
        table[row + VALUE_OFFSET] = value.getOffset();
        table[row + ADOPTED_INDEX] = SHARED;
        byteCount += key.getLength() + value.getLength();
    }

    public void delete(Family family, byte[] key) {
        addOperation(Kind.DELETE, family, key, 0, key.length, 0);
    }

    public void delete(Family family, ByteSlice key) {
        addOperation(Kind.DELETE, family, key.getArray(), key.getOffset(), key.getLength(), 0);
    }

    /** Deletes the keys in {@code [start, end)}, in unsigned byte order. Does nothing unless {@code start < end}. */
    public void deleteRange(Family family, byte[] start, byte[] end) {
        if (Arrays.compareUnsigned(start, end) < 0) {
            addOperation(Kind.DELETE_RANGE, family, start, 0, start.length, end.length);
            appendBytes(end, 0, end.length);
        }
    }

    /** Appends the writes of {@code other}, which may be cleared afterwards. */
    public void addAll(WriteSet other) {
        for (int index = 0, count = other.operationCount; index < count; index++) {
            int row = index * FIELD_COUNT;
            byte[] source = other.arrays.get(other.table[row + CHUNK_INDEX]);
            int keyOffset = other.table[row + KEY_OFFSET];
            int keyLength = other.table[row + KEY_LENGTH];
            if (other.isValueAdopted(index)) {
                addOperation(Kind.PUT, other.getFamily(index), source, keyOffset, keyLength, 0);
                replaceValue(operationCount - 1, other.shareValue(index));
            } else {
                int valueLength = other.table[row + VALUE_LENGTH];
                addOperation(other.getKind(index), other.getFamily(index), source, keyOffset, keyLength, valueLength);
                appendBytes(source, other.table[row + VALUE_OFFSET], valueLength);
            }
        }
    }

    /** Replaces the value of the put at {@code operationIndex}, and adopts {@code value}. */
    public void replaceValue(int operationIndex, byte[] value) {
        if (getKind(operationIndex) != Kind.PUT) {
            throw new IllegalArgumentException("operation " + operationIndex + " is a " + getKind(operationIndex));
        }
        int row = getRow(operationIndex);
        if (table[row + ADOPTED_INDEX] == SHARED) {
            throw new IllegalArgumentException("operation " + operationIndex + " has a shared value");
        }
        byteCount += value.length - table[row + VALUE_LENGTH];
        table[row + VALUE_LENGTH] = value.length;
        table[row + ADOPTED_INDEX] = arrays.size();
        arrays.add(value);
    }

    /**
     * Lets a store hide a put of {@link Family#ROWS} until the flush that makes it durable. That flush then sorts all such rows together, which
     * costs a fraction of inserting each. The flush period must have no earlier put or delete of the key.
     */
    public void markDeferrable(int operationIndex) {
        if (getKind(operationIndex) != Kind.PUT || getFamily(operationIndex) != Family.ROWS) {
            throw new IllegalArgumentException("operation " + operationIndex + " is no put of a row");
        }
        table[getRow(operationIndex) + TYPE] |= DEFERRABLE_FLAG;
    }

    public boolean isDeferrable(int operationIndex) {
        return (table[getRow(operationIndex) + TYPE] & DEFERRABLE_FLAG) != 0;
    }

    /** Removes all operations, and keeps one chunk for the next ones. */
    public void clearOperations() {
        if (OVERWRITES_RELEASED_BYTES) {
            overwriteCopiedBytes();
        }
        if (arrays.size() > 2) {
            // A store into a young array needs no memory fence.
            arrays = new ArrayList<>();
        } else {
            arrays.clear();
        }
        chunk = chunk.length > MAX_CHUNK_BYTES ? NO_BYTES : chunk;
        table = table.length > MAX_RETAINED_OPERATION_COUNT * FIELD_COUNT ? new int[0] : table;
        chunkIndex = -1;
        chunkLength = 0;
        operationCount = 0;
        byteCount = 0;
    }

    /** Removes the operations from {@code newCount} on. Their space is not reused before {@link #clearOperations}. */
    public void truncateOperations(int newCount) {
        for (; operationCount > newCount; operationCount--) {
            int row = getRow(operationCount - 1);
            byteCount -= table[row + KEY_LENGTH] + (long) table[row + VALUE_LENGTH];
        }
    }

    /** Sorts each run of consecutive puts by family and key, which keeps their result. */
    public void sortPuts() {
        var leftKey = new ByteSlice();
        var rightKey = new ByteSlice();
        Comparator<Integer> keyOrder = Comparator.comparing(this::getFamily)
                .thenComparing((left, right) -> getKey(left, leftKey).compareBytes(getKey(right, rightKey)));
        Integer[] order = IntStream.range(0, operationCount).boxed().toArray(Integer[]::new);
        int startIndex = 0;
        for (int index = 0; index <= operationCount; index++) {
            if (index == operationCount || getKind(index) != Kind.PUT) {
                Arrays.sort(order, startIndex, index, keyOrder);
                startIndex = index + 1;
            }
        }
        int[] sortedTable = new int[table.length];
        for (int index = 0; index < operationCount; index++) {
            System.arraycopy(table, order[index] * FIELD_COUNT, sortedTable, index * FIELD_COUNT, FIELD_COUNT);
        }
        table = sortedTable;
    }

    /** Passes the writes of {@code families} to {@code sink}, in order. */
    public void copyTo(Set<Family> families, WriteSink sink) {
        for (int index = 0; index < operationCount; index++) {
            if (families.contains(getFamily(index))) {
                switch (copyOperation(index)) {
                    case Put put -> sink.put(put.family(), put.key(), put.value());
                    case Delete delete -> sink.delete(delete.family(), delete.key());
                    case DeleteRange range -> sink.deleteRange(range.family(), range.start(), range.end());
                }
            }
        }
    }

    /** Returns the total length of the keys and values. */
    public long getByteCount() {
        return byteCount;
    }

    public boolean isEmpty() {
        return operationCount == 0;
    }

    public int getOperationCount() {
        return operationCount;
    }

    public Kind getKind(int operationIndex) {
        return KINDS[table[getRow(operationIndex) + TYPE] >>> Byte.SIZE];
    }

    public Family getFamily(int operationIndex) {
        return FAMILIES[table[getRow(operationIndex) + TYPE] & (DEFERRABLE_FLAG - 1)];
    }

    /** Makes {@code key} refer to the key of an operation, and returns it. */
    public ByteSlice getKey(int operationIndex, ByteSlice key) {
        int row = getRow(operationIndex);
        return key.setBytes(arrays.get(table[row + CHUNK_INDEX]), table[row + KEY_OFFSET], table[row + KEY_LENGTH]);
    }

    /** Makes {@code value} refer to the value of an operation, and returns it. It is empty for {@link Kind#DELETE}. */
    public ByteSlice getValue(int operationIndex, ByteSlice value) {
        int row = getRow(operationIndex);
        return isValueAdopted(operationIndex)
                ? value.setBytes(arrays.get(table[row + ADOPTED_INDEX]), 0, table[row + VALUE_LENGTH])
                : value.setBytes(
                        arrays.get(table[row + CHUNK_INDEX]), table[row + VALUE_OFFSET], table[row + VALUE_LENGTH]);
    }

    public byte[] copyKey(int operationIndex) {
        return getKey(operationIndex, new ByteSlice(NO_BYTES)).toByteArray();
    }

    /** Returns the value of an operation in an array that stays valid, and that nobody may change. An adopted value is not copied. */
    public byte[] shareValue(int operationIndex) {
        return isValueAdopted(operationIndex)
                ? arrays.get(table[getRow(operationIndex) + ADOPTED_INDEX])
                : getValue(operationIndex, new ByteSlice(NO_BYTES)).toByteArray();
    }

    public Operation copyOperation(int operationIndex) {
        Family family = getFamily(operationIndex);
        byte[] key = copyKey(operationIndex);
        return switch (getKind(operationIndex)) {
            case PUT -> new Put(family, key, shareValue(operationIndex));
            case DELETE -> new Delete(family, key);
            case DELETE_RANGE -> new DeleteRange(family, key, shareValue(operationIndex));
        };
    }

    /** Copies all operations. Code that runs for each write reads them by index instead. */
    public List<Operation> getOperations() {
        return IntStream.range(0, operationCount).mapToObj(this::copyOperation).toList();
    }

    private void put(Family family, byte[] keyArray, int keyOffset, int keyLength, byte[] value) {
        if (family == Family.LARGE_CELLS || value.length >= MIN_ADOPTED_BYTES) {
            addOperation(Kind.PUT, family, keyArray, keyOffset, keyLength, 0);
            replaceValue(operationCount - 1, value);
        } else {
            addOperation(Kind.PUT, family, keyArray, keyOffset, keyLength, value.length);
            appendBytes(value, 0, value.length);
        }
    }

    /** Copies the key, and leaves room for {@code valueLength} bytes, which the caller appends. */
    private void addOperation(
            Kind kind, Family family, byte[] keyArray, int keyOffset, int keyLength, int valueLength) {
        if (chunkIndex < 0 || chunk.length - chunkLength < keyLength + valueLength) {
            startChunk(keyLength + valueLength);
        }
        addRow(kind, family, chunkIndex, chunkLength, keyLength, valueLength);
        appendBytes(keyArray, keyOffset, keyLength);
    }

    /** Adds an operation whose value follows its key to the table, and returns its offset there. */
    private int addRow(Kind kind, Family family, int arrayIndex, int keyOffset, int keyLength, int valueLength) {
        int row = operationCount * FIELD_COUNT;
        if (row == table.length) {
            table = Arrays.copyOf(table, Math.max(4 * FIELD_COUNT, 2 * row));
        }
        table[row + TYPE] = kind.ordinal() << Byte.SIZE | family.ordinal();
        table[row + CHUNK_INDEX] = arrayIndex;
        table[row + KEY_OFFSET] = keyOffset;
        table[row + VALUE_OFFSET] = keyOffset + keyLength;
        table[row + KEY_LENGTH] = keyLength;
        table[row + VALUE_LENGTH] = valueLength;
        table[row + ADOPTED_INDEX] = NOT_ADOPTED;
        operationCount++;
        return row;
    }

    private void startChunk(int minBytes) {
        if (chunkIndex >= 0 || chunk.length < minBytes) {
            long doubledBytes = 2L * Math.max(chunk.length, minBytes);
            chunk = new byte[Math.max(minBytes, Math.clamp(doubledBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES))];
        }
        chunkIndex = arrays.size();
        chunkLength = 0;
        arrays.add(chunk);
    }

    private void appendBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, chunk, chunkLength, length);
        chunkLength += length;
        byteCount += length;
    }

    private void overwriteCopiedBytes() {
        for (int index = 0; index < operationCount; index++) {
            int row = index * FIELD_COUNT;
            if (table[row + ADOPTED_INDEX] == SHARED) {
                continue;
            }
            int length = table[row + KEY_LENGTH] + (isValueAdopted(index) ? 0 : table[row + VALUE_LENGTH]);
            int offset = table[row + KEY_OFFSET];
            Arrays.fill(arrays.get(table[row + CHUNK_INDEX]), offset, offset + length, RELEASED_BYTE);
        }
    }

    private boolean isValueAdopted(int operationIndex) {
        return table[getRow(operationIndex) + ADOPTED_INDEX] >= 0;
    }

    private int getRow(int operationIndex) {
        return Objects.checkIndex(operationIndex, operationCount) * FIELD_COUNT;
    }
}
