package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

final class RocksErrorsTest {
    private static final Path DIRECTORY = Path.of("base");

    @Test
    void anUnreadableSectorIsDamageOfItsStore() {
        var failure = new RocksDBException("While pread offset 4096 len 4101: base/000012.sst: Input/output error");

        assertThat(RocksErrors.translate(DIRECTORY, failure))
                .isInstanceOfSatisfying(
                        CorruptionException.class,
                        damage -> assertThat(damage.getStoreDirectory()).isEqualTo(DIRECTORY));
    }

    @Test
    void aMediumErrorOfADirectReadIsAReadErrorOfItsFile() {
        var failure = new RocksDBException("While pread offset 4096 len 262144: base/000012.sst: No data available");

        assertThat(RocksErrors.translate(DIRECTORY, failure))
                .isInstanceOfSatisfying(CorruptionException.class, damage -> {
                    assertThat(damage.isReadError()).isTrue();
                    assertThat(damage.getUnreadableFile()).isEqualTo(DIRECTORY.resolve("000012.sst"));
                });
    }

    @Test
    void aFailedWriteDamagesNothing() {
        var failure = new RocksDBException("While appending to file: base/000013.sst: Input/output error");

        assertThat(RocksErrors.translate(DIRECTORY, failure)).isExactlyInstanceOf(StorageException.class);
    }
}
