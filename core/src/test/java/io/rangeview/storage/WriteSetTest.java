package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteSetTest {
    private final Random random = new Random(1);
    private final WriteSet writes = new WriteSet();

    @Test
    void reusedSetAndItsCopyReturnOperationsOfAllSizesInOrder() {
        for (int round = 0; round < 12; round++) {
            List<WriteSet.Operation> expected = new ArrayList<>();
            for (int count = random.nextInt(200); count > 0; count--) {
                expected.add(addRandomOperation());
            }
            var copy = new WriteSet();
            copy.addAll(writes);

            assertThat(writes.getOperations()).usingRecursiveComparison().isEqualTo(expected);
            assertThat(copy.getByteCount()).isEqualTo(writes.getByteCount());
            writes.clearOperations();
            assertThat(writes.getByteCount()).isZero();
            assertThat(copy.getOperations()).usingRecursiveComparison().isEqualTo(expected);
        }
    }

    @Test
    void adoptsLargeValueAndKeepsItAfterClear() {
        byte[] value = createBytes(5000);
        byte[] expected = value.clone();
        writes.put(Family.ROWS, new byte[] {1}, value);

        assertThat(writes.shareValue(0)).isSameAs(value);
        assertThat(writes.getByteCount()).isEqualTo(5001);
        writes.clearOperations();
        assertThat(value).isEqualTo(expected);
    }

    @Test
    void overwritesCopiedBytesOnClearWhenAssertionsAreEnabled() {
        writes.put(Family.ROWS, new byte[] {1}, new byte[] {2});
        ByteSlice key = writes.getKey(0, new ByteSlice());
        ByteSlice value = writes.getValue(0, new ByteSlice());

        writes.clearOperations();

        assertThat(key.toByteArray()).isNotEqualTo(new byte[] {1});
        assertThat(value.toByteArray()).isNotEqualTo(new byte[] {2});
    }

    @Test
    void sortsPutsOnlyBetweenDeletionsAndKeepsOrderOfEqualKeys() {
        writes.put(Family.ROWS, new byte[] {2}, new byte[] {0});
        writes.put(Family.ROWS, new byte[] {1}, new byte[] {1});
        writes.put(Family.ROWS, new byte[] {1}, new byte[] {2});
        writes.delete(Family.ROWS, new byte[] {1});
        writes.put(Family.ROWS, new byte[] {0}, new byte[] {3});
        List<WriteSet.Operation> unsorted = writes.getOperations();

        writes.sortPuts();

        assertThat(writes.getOperations())
                .usingRecursiveComparison()
                .isEqualTo(
                        List.of(unsorted.get(1), unsorted.get(2), unsorted.get(0), unsorted.get(3), unsorted.get(4)));
    }

    private WriteSet.Operation addRandomOperation() {
        Family family = Family.values()[random.nextInt(Family.values().length)];
        byte[] key = createBytes(random.nextInt(40));
        byte[] value = createBytes(random.nextInt(1 << random.nextInt(15)));
        switch (random.nextInt(4)) {
            case 0 -> writes.put(family, key, value);
            case 1 -> {
                byte[] reusedArray = value.clone();
                writes.put(family, new ByteSlice(key), new ByteSlice(reusedArray));
                Arrays.fill(reusedArray, (byte) 0);
            }
            case 2 -> {
                writes.delete(family, new ByteSlice(key));
                return new WriteSet.Delete(family, key);
            }
            default -> {
                byte[] end = Arrays.copyOf(key, key.length + 1 + (random.nextInt(50) == 0 ? 70_000 : 3));
                writes.deleteRange(family, key, end);
                return new WriteSet.DeleteRange(family, key, end);
            }
        }
        return new WriteSet.Put(family, key, value);
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
