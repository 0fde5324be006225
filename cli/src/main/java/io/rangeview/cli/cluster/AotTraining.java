package io.rangeview.cli.cluster;

import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.ClassArchive;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeCommandLine;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cli.local.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Writes the nodes' AOT cache from the method profiles of a temporary cluster under {@code bench}. See journal/design/planned-events.md. */
final class AotTraining {
    private static final int NODE_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** Relative to a node's directory. */
    private static final String RECORDING_FILE_NAME = "node.aotconf";

    private AotTraining() {}

    static void writeCache() throws IOException, InterruptedException {
        var silentOutput = new PrintWriter(Writer.nullWriter());
        var options = new LaunchOptions(
                Map.of("require_credentials", "true"),
                List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + RECORDING_FILE_NAME),
                CpuList.UNPINNED);
        Path newCacheFile = Path.of(
                ClassArchive.getAotCacheFile() + "." + ProcessHandle.current().pid());
        try (var cluster = new TemporaryCluster(
                "training", NODE_COUNT, AddressPrefix.findFreePrefix(NODE_COUNT), options, false, silentOutput)) {
            var controller = new NodeController(cluster.getCluster(), silentOutput);
            LocalNode node = controller.startCluster(TIMEOUT).getFirst();
            Path logFile = cluster.getDirectory().resolve("command.log");
            runCommand("the training load", createLoadCommand(node, cluster.getDirectory()), logFile);
            controller.stopNodes(List.of(node));
            List<String> creationOptions = List.of(
                    "-XX:AOTMode=create",
                    "-XX:AOTConfiguration=" + node.directory().resolve(RECORDING_FILE_NAME),
                    "-XX:AOTCache=" + newCacheFile);
            runCommand(
                    "writing the AOT cache",
                    NodeCommandLine.buildCommand(node.getConfigurationFile(), creationOptions),
                    logFile);
            ClassArchive.publishArchive(newCacheFile, ClassArchive.getAotCacheFile());
        } finally {
            Files.deleteIfExists(newCacheFile);
        }
    }

    private static List<String> createLoadCommand(LocalNode node, Path clusterDirectory) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx1g",
                "-jar",
                System.getProperty("java.class.path"),
                "bench",
                "--contact-points=" + node.address() + ":" + node.cqlPort(),
                "--cluster-directory=" + clusterDirectory,
                "--profile=projected",
                "--rows=5000",
                "--constant-rows",
                "--rate=max",
                "--warm-up-seconds=0",
                "--seconds=30",
                "--no-final-check");
    }

    private static void runCommand(String description, List<String> command, Path logFile)
            throws IOException, InterruptedException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("RANGEVIEW_"));
        Process process = builder.start();
        try {
            if (!process.waitFor(TIMEOUT) || process.exitValue() != 0) {
                List<String> lines = Files.readAllLines(logFile);
                throw new CommandException(description + " failed" + (lines.isEmpty() ? "" : ": " + lines.getLast()));
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
