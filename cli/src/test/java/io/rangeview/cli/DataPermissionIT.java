package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class DataPermissionIT {
    @Test
    void rowsAndRolesArePrivateInADirectoryThatAllUsersCanRead() throws Exception {
        try (var cluster = ProcessCluster.startCluster("data-permissions", 1, 2)) {
            Path directory = cluster.getNode(1).getDataDirectory();
            cluster.runClusterCommand("stop").assertSuccess();
            for (String name : List.of(".", "log", "base", "view")) {
                Files.setPosixFilePermissions(directory.resolve(name), PosixFilePermissions.fromString("rwxr-xr-x"));
            }

            cluster.runClusterCommand("start").assertSuccess();
            cluster.waitUntilHealthy();
            try (var session = cluster.openSession()) {
                session.execute(
                        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            }
            cluster.runClusterCommand("stop").assertSuccess();

            for (String name : List.of("log", "base", "view", "metadata")) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                        .as(name)
                        .endsWith("------");
            }
        }
    }
}
