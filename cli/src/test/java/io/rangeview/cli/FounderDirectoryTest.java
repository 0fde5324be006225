package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.directory.DataDirectory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FounderDirectoryTest {
    @Test
    void belongsToTheConfiguredAddressBeforeTheFirstStart(@TempDir Path root) {
        Path file = root.resolve("rangeview.yaml");
        assertThat(RangeviewCommand.createCommandLine().execute("init", "--config", file.toString()))
                .isZero();
        var configuration = ConfigurationFile.readConfiguration(file);

        try (DataDirectory directory = DataDirectory.lockDirectory(configuration.dataDirectory())) {
            directory.checkAddress(configuration.getInternodeAddress());
            assertThatThrownBy(() -> directory.checkAddress(new InetSocketAddress("127.0.0.2", 7000)))
                    .hasMessageContaining("belongs to the node at 127.0.0.1:7000");
        }
    }
}
