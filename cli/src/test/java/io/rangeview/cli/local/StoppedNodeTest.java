package io.rangeview.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoppedNodeTest {
    private static final int NODE_USER_ID = 65534;

    @Test
    void refusesTheDirectoryOfAnotherUserBeforeItWritesAFile(@TempDir Path directory) throws IOException {
        Path identityFile = Files.createFile(directory.resolve("identity"));
        assumeTrue(Files.getAttribute(identityFile, "unix:uid").equals(0), "only root can change a file's owner");
        Files.setAttribute(identityFile, "unix:uid", NODE_USER_ID);

        assertThatThrownBy(() -> StoppedNode.openDirectory(directory).close())
                .hasMessageContaining(
                        "runuser -u " + Files.getOwner(identityFile).getName());
        assertThat(directory.toFile().list()).containsExactly("identity");
    }
}
