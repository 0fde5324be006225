package io.rangeview.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeCommandLineTest {
    @Test
    void overridesTheLocaleOfErrorMessagesAndNumbers(@TempDir Path directory) throws IOException {
        Path configurationFile = Files.writeString(directory.resolve("node.yaml"), "data_directory: data\n");

        assertThat(NodeCommandLine.buildCommand(configurationFile, List.of()))
                .contains("LC_MESSAGES=C", "LC_NUMERIC=C");
    }
}
