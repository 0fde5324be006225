package io.rangeview.cli.cluster;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.ClassArchive;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cli.local.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "archive-classes",
        description = {
            "Make nodes and CQL commands start faster: run a temporary node and client, and save their classes beside rangeview.jar.",
            "A checkout does this after each build. Repeat it after installing a release or another JDK."
        })
public final class ArchiveClassesCommand extends BaseCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> TRAINING_STATEMENTS = List.of(
            "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
            "CREATE TABLE ks.base (id bigint PRIMARY KEY, name text)",
            "CREATE MATERIALIZED VIEW ks.by_name AS SELECT * FROM ks.base"
                    + " WHERE name IS NOT NULL AND id IS NOT NULL PRIMARY KEY (name, id)",
            "INSERT INTO ks.base (id, name) VALUES (1, 'a')",
            "UPDATE ks.base SET name = 'b' WHERE id = 1",
            "SELECT * FROM ks.base WHERE id = 1");

    /**
     * Shortens a node's warm-up. It is off by default, because the launcher runs this command after each build, and training takes a minute
     * and 4 GiB. Turn it on for nodes that restart under load. See journal/design/planned-events.md.
     */
    @Option(
            names = "--train",
            description =
                    "Also write an AOT cache with method profiles, so that nodes reach their speed sooner. Runs three temporary nodes under load for about a minute, in 4 GiB of memory.")
    boolean isTrainingEnabled;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path archiveFile = ClassArchive.getFile();
        Path recordedFile = archiveFile.resolveSibling(
                "recording-" + ProcessHandle.current().pid() + ".jsa");
        Path recordedClientFile = Path.of(recordedFile + ".client");
        if (!Files.isWritable(archiveFile.getParent())) {
            throw new CommandException("cannot write to " + archiveFile.getParent());
        }
        try {
            recordClasses(recordedFile, recordedClientFile);
            if (!Files.exists(recordedFile) || !Files.exists(recordedClientFile)) {
                throw new CommandException("this JDK wrote no archive; nodes run without one");
            }
            ClassArchive.publishArchive(recordedFile, archiveFile);
            ClassArchive.publishArchive(recordedClientFile, ClassArchive.getClientFile());
        } finally {
            Files.deleteIfExists(recordedFile);
            Files.deleteIfExists(recordedClientFile);
        }
        getOutput().println("Wrote " + archiveFile + " and " + ClassArchive.getClientFile() + ".");
        // A JVM would ignore the cache of an earlier JDK, and use no archive in its place.
        Files.deleteIfExists(ClassArchive.getAotCacheFile());
        if (isTrainingEnabled) {
            AotTraining.writeCache();
            getOutput().println("Wrote " + ClassArchive.getAotCacheFile() + ".");
        }
        return ExitCode.OK;
    }

    private static void recordClasses(Path recordedFile, Path recordedClientFile)
            throws IOException, InterruptedException {
        var silentOutput = new PrintWriter(Writer.nullWriter());
        var options = new LaunchOptions(
                Map.of("memory", "512m", "require_credentials", "true"),
                List.of(ClassArchive.getRecordingOption(recordedFile)),
                CpuList.UNPINNED);
        try (var temporaryCluster =
                new TemporaryCluster("archive", 1, AddressPrefix.findFreePrefix(1), options, false, silentOutput)) {
            var controller = new NodeController(temporaryCluster.getCluster(), silentOutput);
            LocalNode node = controller.startCluster(TIMEOUT).getFirst();
            try (CqlSession session =
                    CqlSessions.openSession(List.of(node.getCqlAddress()), node.readCredentials(), TIMEOUT, null)) {
                TRAINING_STATEMENTS.forEach(session::execute);
            }
            recordClientClasses(node, temporaryCluster.getDirectory(), recordedClientFile);
            controller.stopNodes(List.of(node));
        }
    }

    /** The client reads the configuration in {@code clusterDirectory}, and so loads the YAML classes that {@code node} needs. */
    private static void recordClientClasses(LocalNode node, Path clusterDirectory, Path recordedFile)
            throws IOException, InterruptedException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                ClassArchive.getRecordingOption(recordedFile),
                "--enable-native-access=ALL-UNNAMED",
                "-jar",
                System.getProperty("java.class.path"),
                "export",
                "--table=ks.base",
                "--host=" + node.address(),
                "--cluster-directory=" + clusterDirectory,
                "-");
        builder.environment().keySet().removeIf(name -> name.startsWith("RANGEVIEW_"));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        try {
            if (!process.waitFor(TIMEOUT) || process.exitValue() != 0) {
                throw new CommandException("the export from the temporary node failed");
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
