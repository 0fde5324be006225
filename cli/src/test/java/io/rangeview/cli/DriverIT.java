package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.cli.fixture.DriverScript;
import io.rangeview.cli.fixture.JavaDriverChecks;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the Java, Node and Python drivers against one cluster with TLS and logins. It installs Node's under target. */
class DriverIT {
    private static final Path SCRIPT_DIRECTORY = Path.of("target", "drivers");

    @Test
    void servesThreeDriversThroughTheRestartOfTheirContactPoint() throws Exception {
        assumeTrue(DriverScript.isSuccessful("command -v npm"), "npm is not installed");
        assumeTrue(DriverScript.isPythonDriverInstalled(), "python3-cassandra is not installed");
        installScripts();

        try (var cluster = ProcessCluster.startCluster("drivers", 3, 8, ProcessCluster.REQUIRE_CREDENTIALS);
                var nodeDriver = startScript(cluster, "node", "check-driver.js");
                var pythonDriver = startScript(cluster, DriverScript.PYTHON, "check_driver.py");
                var javaDriver = new JavaDriverChecks(cluster)) {
            javaDriver.checkLogin();
            nodeDriver.runCheck("login");
            pythonDriver.runCheck("login");
            javaDriver.checkStatements();
            nodeDriver.runCheck("statements");
            pythonDriver.runCheck("statements");
            pythonDriver.runCheck("resent_write");

            LocalNode contactPoint = cluster.getNode(1);
            cluster.killNodes(contactPoint);
            javaDriver.checkWithoutContactPoint();
            nodeDriver.runCheck("node_down");
            pythonDriver.runCheck("node_down");

            cluster.startNode(contactPoint);
            javaDriver.checkRestartedContactPoint();
            nodeDriver.runCheck("node_restarted");
            pythonDriver.runCheck("node_restarted");
        }
    }

    /** The driver takes the timestamp of a statement's first use only after it has prepared that statement. */
    @Test
    @ExpectedFailure(message = "the owner after the pipelined writes is first")
    void appliesPipelinedWritesOfTheNodeDriverInTheOrderOfTheirCalls() throws Exception {
        assumeTrue(DriverScript.isSuccessful("command -v npm"), "npm is not installed");
        installScripts();

        try (var cluster = ProcessCluster.startCluster("node-pipeline", 1, 8, ProcessCluster.REQUIRE_CREDENTIALS);
                var nodeDriver = startScript(cluster, "node", "check-driver.js")) {
            nodeDriver.runCheck("login");
            nodeDriver.runCheck("pipelined_order");
        }
    }

    @Test
    void wrappersApplyPipelinedWritesInTheOrderOfTheirCalls() throws Exception {
        assumeTrue(DriverScript.isSuccessful("command -v npm"), "npm is not installed");
        assumeTrue(DriverScript.isPythonDriverInstalled(), "python3-cassandra is not installed");
        installScripts();

        try (var cluster = ProcessCluster.startCluster("wrappers", 3, 8, ProcessCluster.REQUIRE_CREDENTIALS);
                var nodeDriver = startScript(cluster, "node", "check-driver.js");
                var pythonDriver = startScript(cluster, DriverScript.PYTHON, "check_driver.py")) {
            for (DriverScript driver : List.of(nodeDriver, pythonDriver)) {
                driver.runCheck("wrapper");
                driver.runCheck("login");
                driver.runCheck("statements");
                driver.runCheck("pipelined_conditions");
            }
            pythonDriver.runCheck("resent_write");

            assertThat(cluster.runCommand("status", "--cluster-directory", cluster.getClusterDirectory())
                            .assertSuccess()
                            .output())
                    .containsPattern("the Python driver on .* can lose acknowledged writes")
                    .doesNotContain("concurrent writes");
        }
    }

    private static DriverScript startScript(ProcessCluster cluster, String interpreter, String scriptName)
            throws IOException {
        return new DriverScript(
                SCRIPT_DIRECTORY.resolve(scriptName + ".log"),
                interpreter,
                SCRIPT_DIRECTORY.resolve(scriptName).toString(),
                cluster.getNode(1).address(),
                cluster.getClusterDirectory().toString());
    }

    private static void installScripts() throws IOException, InterruptedException {
        Files.createDirectories(SCRIPT_DIRECTORY);
        for (String name : List.of("package.json", "check-driver.js", "check_driver.py")) {
            try (InputStream resource = DriverIT.class.getResourceAsStream("/drivers/" + name)) {
                Files.copy(resource, SCRIPT_DIRECTORY.resolve(name), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        for (String name : List.of("node/rangeview.js", "python/rangeview.py")) {
            Path wrapper = Path.of("..", "client", name);
            Files.copy(wrapper, SCRIPT_DIRECTORY.resolve(wrapper.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
        Launcher.runProcess(new ProcessBuilder("npm", "install", "--ignore-scripts", "--no-audit", "--no-fund")
                        .directory(SCRIPT_DIRECTORY.toFile()))
                .assertSuccess();
    }
}
