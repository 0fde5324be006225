package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.Memberships;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreRecoveryTest {
    private static final RangeLayout LAYOUT = new RangeLayout(1);
    private static final long MEMORY_BYTES = 256 << 20;

    @TempDir
    Path dataDirectory;

    @BeforeEach
    void createDamagedStore() {
        try (RocksStores stores = RocksStores.open(dataDirectory, MEMORY_BYTES)) {
            ByteWriter marker = new ByteWriter().writeVarLong(0);
            Memberships.writePosition(AppliedPosition.EMPTY, marker);
            WriteSet writes = new WriteSet();
            writes.put(
                    Family.STATE,
                    new RangeKeyspace(LAYOUT, 0).getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER),
                    marker.toByteArray());
            stores.getBaseStore().write(writes);
            stores.getBaseStore().flush();
        }
        StoreRecovery.markDamaged(dataDirectory.resolve("base"), "bad checksum");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void omitsTheRangesThatDoNotFitAndReservesSpaceUntilTheyAreCopied(int memberCount) {
        replaceStores(100, memberCount, false);
        assertThat(dataDirectory.resolve("base/CURRENT")).exists();
        assertThat(new StoreRecovery(dataDirectory).hasIncompleteSalvage()).isTrue();

        replaceStores(Long.MAX_VALUE, memberCount, false);
        assertThat(dataDirectory.resolve("set-aside-base-1/CURRENT")).exists();
        assertThat(new StoreRecovery(dataDirectory).hasIncompleteSalvage()).isFalse();
    }

    @Test
    @ExpectedFailure(message = "No space left on device for a copy")
    void soleNodeStartsIfTheCopyDoesNotFit() {
        replaceStores(0, 1, false);

        assertThat(dataDirectory.resolve("base/damaged")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"10000000000, 3", "100, 1", "100, 2"})
    void salvagesIfTheCopyFitsOrNoMajorityWouldRemain(long freeBytes, int memberCount) {
        replaceStores(freeBytes, memberCount, false);

        assertThat(dataDirectory.resolve("set-aside-base-1/damaged")).exists();
        assertThat(dataDirectory.resolve("base/CURRENT")).exists();
    }

    @Test
    void deletesAnUnfinishedCopy() {
        assertThatThrownBy(() -> replaceStores(Long.MAX_VALUE, 3, true)).isInstanceOf(CancellationException.class);

        assertThat(dataDirectory.resolve("salvage")).doesNotExist();
        assertThat(dataDirectory.resolve("base/damaged")).exists();
    }

    private void replaceStores(long freeBytes, int memberCount, boolean isCancelled) {
        new StoreRecovery(dataDirectory)
                .replaceDamagedStores(
                        LAYOUT,
                        MEMORY_BYTES,
                        new DiskReservations(() -> freeBytes),
                        () -> new StoreRecovery.MemberPosition(0, memberCount),
                        () -> isCancelled);
    }
}
