package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.server.directory.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportPermissionIT {
    private static final String PASSWORD = "importer-password";

    @Test
    void importNeedsOnlyTheModifyPermission(@TempDir Path directory) throws Exception {
        try (var cluster = ProcessCluster.startCluster("import-permission", 1, 2, ProcessCluster.REQUIRE_CREDENTIALS);
                var session = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()),
                        new ClusterDirectory(cluster.getClusterDirectory()).readClientCredentials(),
                        ProcessCluster.TIMEOUT,
                        null)) {
            session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY, v int)");
            session.execute("CREATE ROLE importer WITH LOGIN = true AND PASSWORD = '" + PASSWORD + "'");
            session.execute("GRANT MODIFY ON KEYSPACE k TO importer");

            importText(cluster, directory, "id,v\n1,10\n").assertSuccess();
            importText(
                            cluster,
                            directory,
                            "id,v,writetime(v),exporttime()\n2,20,5,1\n",
                            "--keep-writetime",
                            "--ignore-export-age")
                    .assertSuccess();

            assertThat(session.execute("SELECT v FROM k.t")
                            .map(row -> row.getInt(0))
                            .all())
                    .containsExactlyInAnyOrder(10, 20);
        }
    }

    private static CommandResult importText(ProcessCluster cluster, Path directory, String text, String... options)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "import",
                Files.writeString(directory.resolve("rows.csv"), text).toString(),
                "--table=k.t",
                "--host=" + cluster.getNode(1).address(),
                "--username=importer",
                "--password-file=" + Files.writeString(Files.createTempFile(directory, "password", ""), PASSWORD),
                "--trusted-certificate=" + cluster.getClusterDirectory().resolve("ca.crt")));
        arguments.addAll(List.of(options));
        return TransferIT.executeCommandLine(arguments);
    }
}
