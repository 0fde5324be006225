package io.rangeview.table.recent;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentWriteQueueTest {
    private static final int WRITER_COUNT = 7;
    private static final int PARTITION_COUNT = 5;

    private final Random random = new Random(1);
    private final RecentWriteQueue queue = new RecentWriteQueue();
    private final List<RecentWrite> expectedWrites = new ArrayList<>();

    @Test
    void equalsListWhileItGrowsAndShrinks() {
        long nowMicros = 100;
        for (int maxCount : new int[] {1, 200, 3, 0, 50}) {
            for (int step = 0; step < 600; step++) {
                RecentWrite write = createWrite(nowMicros++);
                queue.addLast(write);
                expectedWrites.add(write);
                while (expectedWrites.size() > maxCount) {
                    assertThat(queue.removeFirst()).isEqualTo(expectedWrites.removeFirst());
                }

                checkSearch(random.nextInt(WRITER_COUNT), nowMicros - random.nextInt(100), choosePartitionHash());
                assertThat(queue.toBytes())
                        .isEqualTo(new ByteWriter()
                                .writeList(expectedWrites, RecentWrite::writeTo)
                                .toByteArray());
            }
        }
    }

    @Test
    void retainsDecodedWriteUntilItIsDiscarded() {
        queue.addLast(createWrite(100));
        long address = queue.getFirstAddress();
        RecentWrite write = queue.decodeWrite(address);
        assertThat(queue.decodeWrite(address)).isSameAs(write);

        queue.discardDecodedWrites();

        assertThat(queue.decodeWrite(address)).isEqualTo(write).isNotSameAs(write);
    }

    private void checkSearch(long writerId, long minMicros, long partitionHash) {
        List<RecentWrite> expectedSuffix = expectedWrites.stream()
                .dropWhile(write -> write.writerId() != writerId || write.timestampMicros() < minMicros)
                .toList();

        long startAddress = queue.findFirstAddress(
                writerId, minMicros, address -> queue.decodeWrite(address).timestampMicros() >= minMicros);

        if (expectedSuffix.isEmpty()) {
            assertThat(startAddress).isEqualTo(RecentWriteQueue.NO_ADDRESS);
        } else {
            assertThat(queue.getValueHash(startAddress))
                    .isEqualTo(expectedSuffix.getFirst().valueHash());
            assertThat(queue.listWrites(partitionHash, startAddress))
                    .isEqualTo(expectedSuffix.stream()
                            .filter(write -> write.partitionHash() == partitionHash)
                            .toList());
        }
    }

    /** Several of the hashes share a bucket. */
    private long choosePartitionHash() {
        return -64L * random.nextInt(PARTITION_COUNT);
    }

    /** The timestamps of a writer are not monotonic. */
    private RecentWrite createWrite(long nowMicros) {
        List<RowAccess> rows = Stream.generate(() -> new RowAccess(random.nextLong(), random.nextInt(1000), 0, 0, 0))
                .limit(random.nextInt(4))
                .toList();
        return new RecentWrite(
                random.nextInt(WRITER_COUNT),
                nowMicros - random.nextInt(50),
                choosePartitionHash(),
                random.nextInt(),
                nowMicros,
                random.nextBoolean(),
                rows,
                null,
                null);
    }
}
