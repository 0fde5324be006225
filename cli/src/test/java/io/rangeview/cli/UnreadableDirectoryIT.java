package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory without read permission, such as one for uploads, cannot be opened for a sync. */
class UnreadableDirectoryIT {
    @Test
    void commandsWriteTheirFiles(@TempDir Path directory) throws Exception {
        try (var cluster = ProcessCluster.startCluster("unreadable-directory", 1, 2);
                var session = cluster.openSession()) {
            session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY) WITH cdc = true");
            session.execute("INSERT INTO k.t (id) VALUES (1)");
            Path exportFile = directory.resolve("t.jsonl");
            Path cursorFile = directory.resolve("cursor");
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("-wx------"));

            CommandResult export = runCommand(cluster, "export", exportFile.toString());
            CommandResult changes = runCommand(cluster, "changes", "--from-start", "--cursor-file=" + cursorFile);

            assertThat(export.assertSuccess().errorOutput()).contains("cannot be synced");
            assertThat(exportFile).hasContent("{\"id\":1}");
            assertThat(changes.assertSuccess().output()).contains("\"key\":{\"id\":1}");
            assertThat(cursorFile).isNotEmptyFile();
        }
    }

    private static CommandResult runCommand(ProcessCluster cluster, String... arguments) throws Exception {
        ProcessBuilder builder = Launcher.buildCommand((Object[]) arguments);
        builder.command()
                .addAll(List.of("--table=k.t", "--host=" + cluster.getNode(1).address()));
        if (System.getProperty("user.name").equals("root")) {
            // Without these capabilities, a file's mode applies to root too.
            builder.command().addAll(0, List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
        }
        return Launcher.runProcess(builder);
    }
}
