package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.testing.Browser;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs {@code examples/DepotBoard.java}, and follows its page in a browser. */
class DepotBoardIT {
    private static final Path PROJECT_DIRECTORY = Launcher.getPath().getParent().getParent();

    @Test
    void pageFollowsParcelsAndTotals() throws Exception {
        try (Browser browser = new Browser();
                ProcessCluster cluster = ProcessCluster.startCluster("depot-board", 3, 4);
                CqlSession session = cluster.openSession()) {
            String script = Files.readString(PROJECT_DIRECTORY.resolve("examples/board.cql"));
            Pattern.compile(";").splitAsStream(script.strip()).forEach(session::execute);
            cluster.waitUntilHealthy();
            insertParcel(session, 1, "oslo", "loaded", 250);
            insertParcel(session, 2, "bergen", "lost", 1);
            Process board = startBoard(cluster.getNode(1).getCqlAddress().getHostString());
            try {
                browser.openPage(board.inputReader().readLine(), Browser.PHONE_WIDTH);
                browser.waitForText("loaded\t1\t250");
                browser.waitForText("1\tloaded\t250");

                insertParcel(session, 3, "oslo", "loaded", 50);
                browser.waitForText("loaded\t2\t300");
                insertParcel(session, 1, "bergen", "loaded", 250);
                insertParcel(session, 3, "oslo", "<b>late", 50);

                browser.waitForText("Grams\n<b>late\t1\t50\n");
                assertThat(browser.waitForText("Grams\n3\t<b>late\t50")).doesNotContain("loaded", "lost");
                assertThat(browser.getScriptErrors()).isEmpty();
            } finally {
                board.destroyForcibly().waitFor();
            }
        }
    }

    private static void insertParcel(CqlSession session, long id, String depot, String status, int grams) {
        session.execute(
                "INSERT INTO dispatch.parcels (id, depot, status, grams) VALUES (?, ?, ?, ?)",
                id,
                depot,
                status,
                grams);
    }

    private static Process startBoard(String address) throws Exception {
        Path distribution = PROJECT_DIRECTORY.resolve("cli/target/distribution");
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path",
                        distribution + "/lib/*" + File.pathSeparator + distribution + "/client/*",
                        "-Dlogback.configurationFile=examples/logback.xml",
                        "examples/DepotBoard.java",
                        "oslo",
                        address)
                .directory(PROJECT_DIRECTORY.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
