package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs {@code node-driver/check-driver.js} against real nodes. It installs the driver under {@code target}. */
class NodeDriverIT {
    private static final Path PACKAGE_DIRECTORY = Path.of("target", "node-driver");
    private static final String SCRIPT_NAME = "check-driver.js";

    @Test
    void servesTheNodeDriverWithDefaultSettings() throws Exception {
        Files.createDirectories(PACKAGE_DIRECTORY);
        assumeTrue(runProgram("sh", "-c", "command -v npm").exitCode() == 0, "npm is not installed");
        installDriver();

        try (ProcessCluster cluster = ProcessCluster.startCluster("node-driver", 3, 8)) {
            CommandResult result =
                    runProgram("node", SCRIPT_NAME, cluster.getNode(1).address());
            assertThat(result.assertSuccess().output()).contains("checkViewPaging passed");
        }
    }

    private static void installDriver() throws IOException, InterruptedException {
        for (String name : List.of("package.json", SCRIPT_NAME)) {
            try (InputStream resource = NodeDriverIT.class.getResourceAsStream("/node-driver/" + name)) {
                Files.copy(resource, PACKAGE_DIRECTORY.resolve(name), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        runProgram("npm", "install", "--ignore-scripts", "--no-audit", "--no-fund")
                .assertSuccess();
    }

    private static CommandResult runProgram(String... command) throws IOException, InterruptedException {
        return Launcher.runProcess(new ProcessBuilder(command).directory(PACKAGE_DIRECTORY.toFile()));
    }
}
