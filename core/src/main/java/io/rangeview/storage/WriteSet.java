package io.rangeview.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Writes that a {@link Store} applies atomically and in order. It keeps references to the arrays, so the caller must
 * not change them afterwards. Not thread-safe.
 */
public final class WriteSet {
    /** One write. */
    public sealed interface Operation {
        Family family();
    }

    public record Put(Family family, byte[] key, byte[] value) implements Operation {}

    public record Delete(Family family, byte[] key) implements Operation {}

    public record DeleteRange(Family family, byte[] start, byte[] end) implements Operation {}

    private final List<Operation> operations = new ArrayList<>();
    private long byteCount;

    public void put(Family family, byte[] key, byte[] value) {
        operations.add(new Put(family, key, value));
        byteCount += key.length + value.length;
    }

    public void delete(Family family, byte[] key) {
        operations.add(new Delete(family, key));
        byteCount += key.length;
    }

    /** Deletes the keys in {@code [start, end)}, in unsigned byte order. Does nothing unless {@code start < end}. */
    public void deleteRange(Family family, byte[] start, byte[] end) {
        if (Arrays.compareUnsigned(start, end) < 0) {
            operations.add(new DeleteRange(family, start, end));
            byteCount += start.length + end.length;
        }
    }

    /** Appends the writes of {@code other}. */
    public void addAll(WriteSet other) {
        operations.addAll(other.operations);
        byteCount += other.byteCount;
    }

    /** Replaces the value of the {@link Put} at {@code operationIndex}. */
    public void replaceValue(int operationIndex, byte[] value) {
        Put put = (Put) operations.get(operationIndex);
        operations.set(operationIndex, new Put(put.family(), put.key(), value));
        byteCount += value.length - put.value().length;
    }

    /** Sorts each run of consecutive puts by family and key, which keeps their result. */
    public void sortPuts() {
        Comparator<Operation> keyOrder = Comparator.comparing(Operation::family)
                .thenComparing(operation -> ((Put) operation).key(), Arrays::compareUnsigned);
        int startIndex = 0;
        for (int index = 0; index <= operations.size(); index++) {
            if (index == operations.size() || !(operations.get(index) instanceof Put)) {
                operations.subList(startIndex, index).sort(keyOrder);
                startIndex = index + 1;
            }
        }
    }

    /** Passes the writes of {@code families} to {@code sink}, in order. */
    public void copyTo(Set<Family> families, WriteSink sink) {
        for (Operation operation : operations) {
            if (families.contains(operation.family())) {
                switch (operation) {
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
        return operations.isEmpty();
    }

    public List<Operation> getOperations() {
        return Collections.unmodifiableList(operations);
    }
}
