package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
final class ReadErrorTest {
    private static final Path FILE = Path.of("base/cells-1.blob");

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 19, 52, 61, 62, 67, 74, 78, 84, 110, 117, 121})
    void anErrorOfTheDeviceIsAReadErrorOfItsFile(int errno) {
        assertThat(translateErrno(errno)).isInstanceOfSatisfying(CorruptionException.class, damage -> {
            assertThat(damage.isReadError()).isTrue();
            assertThat(damage.getUnreadableFile()).isEqualTo(FILE);
        });
    }

    /** EAGAIN, ENOMEM, EACCES, EBUSY, EINVAL, EMFILE, ENOSPC and EOPNOTSUPP. */
    @ParameterizedTest
    @ValueSource(ints = {11, 12, 13, 16, 22, 24, 28, 95})
    void aShortageOrARefusalIsNoDamage(int errno) {
        assertThat(translateErrno(errno)).isExactlyInstanceOf(StorageException.class);
    }

    private static StorageException translateErrno(int errno) {
        return FileErrors.translateReadFailure(
                "cannot read", new IOException(ReadError.describeErrno(errno)), FILE, FILE.getParent());
    }
}
