package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.DriverScript;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkClientIT {
    /** Several times what the three coordinators accept at once. */
    private static final int ROW_COUNT = 40_000;

    @Test
    void loadsBatchesBeyondTheCoordinatorLimitWithoutAnError() throws Exception {
        assumeTrue(DriverScript.isPythonDriverInstalled(), "python3-cassandra is not installed");
        Path script =
                Path.of(BulkClientIT.class.getResource("/drivers/bulk_load.py").toURI());
        try (var cluster = ProcessCluster.startCluster("bulk-client", 3, 8);
                var parcels = new ParcelTable(cluster);
                var session = cluster.openSession()) {
            parcels.buildView();

            Launcher.runProcess(new ProcessBuilder(
                            DriverScript.PYTHON,
                            script.toString(),
                            cluster.getNode(1).address(),
                            String.valueOf(ROW_COUNT)))
                    .assertSuccess();

            assertThat(session.execute("SELECT id FROM " + ParcelTable.TABLE_NAME)
                            .all())
                    .hasSize(ROW_COUNT);
        }
    }

    @Test
    void roleOfLowPriorityImportsAndExportsEveryRow(@TempDir Path directory) throws Exception {
        List<String> lines =
                IntStream.range(0, 2_000).mapToObj(id -> id + "," + id % 50).toList();
        Path inputFile = Files.write(directory.resolve("input.csv"), lines);
        Path outputFile = directory.resolve("output.csv");
        Path passwordFile = Files.writeString(directory.resolve("password"), "secret");
        try (var cluster = ProcessCluster.startCluster("low-priority", 1, 4, ProcessCluster.REQUIRE_CREDENTIALS)) {
            executeAsAdmin(cluster, """
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (id int PRIMARY KEY, driver int);
                    CREATE ROLE loader WITH PASSWORD = 'secret' AND LOGIN = true AND PRIORITY = 'low';
                    GRANT ALL ON KEYSPACE k TO loader;
                    """);
            cluster.stopNode(cluster.getNode(1));
            cluster.startNode(cluster.getNode(1));
            assertThat(executeAsAdmin(cluster, "LIST ROLES").output()).containsPattern("loader.* low");

            runAsLoader(cluster, passwordFile, "import", "--columns=id,driver", inputFile);
            runAsLoader(cluster, passwordFile, "export", outputFile);

            assertThat(Files.readAllLines(outputFile)).hasSize(1 + lines.size()).containsAll(lines);
        }
    }

    private static CommandResult executeAsAdmin(ProcessCluster cluster, String statements)
            throws IOException, InterruptedException {
        return cluster.runCommand("shell", "--cluster-directory", cluster.getClusterDirectory(), "-e", statements)
                .assertSuccess();
    }

    private static void runAsLoader(ProcessCluster cluster, Path passwordFile, Object... arguments)
            throws IOException, InterruptedException {
        Stream<String> options = Stream.of(
                "--table=k.t",
                "--username=loader",
                "--password-file=" + passwordFile,
                "--trusted-certificate=" + cluster.getClusterDirectory().resolve("ca.crt"));
        cluster.runCommand(Stream.concat(Stream.of(arguments), options).toArray())
                .assertSuccess();
    }
}
