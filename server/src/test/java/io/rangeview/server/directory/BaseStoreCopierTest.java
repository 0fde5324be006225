package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.Memberships;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.table.changelog.RangeKeyspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each range of the source has a restore marker, and a {@code VERIFIED_INDEX} record that only a copy puts into the target. */
final class BaseStoreCopierTest {
    private static final int RANGE_COUNT = 4;
    private static final int MEMBER_COUNT = 3;
    private static final RangeLayout LAYOUT = new RangeLayout(RANGE_COUNT);
    private static final long MEMORY_BYTES = 256 << 20;

    /** One before the range, and one before its only write. */
    private static final int SPACE_CHECKS_PER_RANGE = 2;

    @TempDir
    Path sourceDirectory;

    @TempDir
    Path targetDirectory;

    @BeforeEach
    void createSource() {
        WriteSet writes = new WriteSet();
        for (int range = 0; range < RANGE_COUNT; range++) {
            writes.put(Family.STATE, getKey(range, RangeKeyspace.StateRecord.RESTORE_MARKER), encodeMarker(0));
            writes.put(Family.STATE, getKey(range, RangeKeyspace.StateRecord.VERIFIED_INDEX), new byte[Long.BYTES]);
        }
        writeRecords(sourceDirectory, writes);
    }

    @Test
    void membersWithSpaceForOneRangeCopyDifferentOnes() throws IOException {
        List<Integer> copiedRanges = new ArrayList<>();
        for (int memberIndex = 0; memberIndex < MEMBER_COUNT; memberIndex++) {
            Path directory = Files.createDirectory(targetDirectory.resolve("member" + memberIndex));
            assertThat(createCopier(memberIndex, SPACE_CHECKS_PER_RANGE).copyRanges(sourceDirectory, directory, false))
                    .isEqualTo(RANGE_COUNT - 1);
            copiedRanges.addAll(listCopiedRanges(directory));
        }

        assertThat(copiedRanges).hasSize(MEMBER_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void omitsARangeDuringWhoseCopyTheSpaceEnds() {
        assertThat(createCopier(0, 1).copyRanges(sourceDirectory, targetDirectory, false))
                .isEqualTo(RANGE_COUNT);

        assertThat(listCopiedRanges(targetDirectory)).isEmpty();
    }

    @Test
    void resumedCopySkipsTheRangesThatHaveAdvancedSinceTheirOmission() {
        createCopier(0, 0).copyRanges(sourceDirectory, targetDirectory, false);
        WriteSet writes = new WriteSet();
        writes.put(Family.STATE, getKey(0, RangeKeyspace.StateRecord.CHECKPOINT), new byte[1]);
        writes.put(Family.STATE, getKey(1, RangeKeyspace.StateRecord.RESTORE_MARKER), encodeMarker(100));
        writeRecords(targetDirectory, writes);

        assertThat(createCopier(0, Integer.MAX_VALUE).copyRanges(sourceDirectory, targetDirectory, true))
                .isZero();

        assertThat(listCopiedRanges(targetDirectory)).containsExactly(2, 3);
    }

    private static BaseStoreCopier createCopier(int memberIndex, int successfulSpaceCheckCount) {
        AtomicInteger checkCount = new AtomicInteger();
        return new BaseStoreCopier(
                LAYOUT,
                new StoreRecovery.MemberPosition(memberIndex, MEMBER_COUNT),
                MEMORY_BYTES,
                () -> checkCount.getAndIncrement() < successfulSpaceCheckCount,
                () -> false);
    }

    private static byte[] getKey(int range, RangeKeyspace.StateRecord record) {
        return new RangeKeyspace(LAYOUT, range).getStateKey(record);
    }

    private static byte[] encodeMarker(long index) {
        ByteWriter marker = new ByteWriter().writeVarLong(0);
        Memberships.writePosition(new AppliedPosition(index, 0, AppliedPosition.EMPTY.membership()), marker);
        return marker.toByteArray();
    }

    private static void writeRecords(Path directory, WriteSet writes) {
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            stores.getBaseStore().write(writes);
            stores.getBaseStore().flush();
        }
    }

    private static List<Integer> listCopiedRanges(Path directory) {
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            return IntStream.range(0, RANGE_COUNT)
                    .filter(range -> stores.getBaseStore()
                                    .get(Family.STATE, getKey(range, RangeKeyspace.StateRecord.VERIFIED_INDEX))
                            != null)
                    .boxed()
                    .toList();
        }
    }
}
