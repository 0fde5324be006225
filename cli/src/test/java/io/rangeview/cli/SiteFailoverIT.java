package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.BufferedReader;
import org.junit.jupiter.api.Test;

/** Three sites of one node each. The site of {@code --host} is lost while a command runs. */
class SiteFailoverIT {
    @Test
    void followerContinuesThroughAnotherSite() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("site-failover", 3, 2, "--sites=3");
                CqlSession session = cluster.openSession()) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.loads (id text PRIMARY KEY) WITH cdc = true");
            session.execute("INSERT INTO k.loads (id) VALUES ('before')");
            Process follower = Launcher.buildCommand(
                            "changes",
                            "--host",
                            cluster.getNode(3).address(),
                            "--table=k.loads",
                            "--from-start",
                            "--follow",
                            "--retry-timeout=60")
                    .start();
            try (BufferedReader output = follower.inputReader()) {
                assertThat(output.readLine()).contains("before");

                cluster.stopNode(cluster.getNode(3));
                session.execute("INSERT INTO k.loads (id) VALUES ('after')");

                assertThat(output.readLine()).contains("after");
            } finally {
                follower.destroyForcibly().waitFor();
            }
        }
    }
}
