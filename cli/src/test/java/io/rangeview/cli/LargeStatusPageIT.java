package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.testing.Browser;
import org.junit.jupiter.api.Test;

/** The status page of more real nodes than it has cards for. */
class LargeStatusPageIT {
    private static final int NODE_COUNT = 13;

    @Test
    void showsATileForEachNodeAndTheFailuresThatWitnessesTolerate() throws Exception {
        try (Browser browser = new Browser();
                ProcessCluster cluster =
                        ProcessCluster.startCluster("large-status-page", NODE_COUNT, 8, "--witnesses=2")) {
            browser.openPage(
                    "http://%s:%d/".formatted(cluster.getNode(1).address(), NodeConfiguration.DEFAULT_ADMIN_PORT),
                    Browser.DESKTOP_WIDTH);
            assertThat(browser.waitForText("2 more nodes")).contains("13 of 13 nodes up", "3 replicas and 2 witnesses");
            LocalNode victim = cluster.getNode(NODE_COUNT);

            cluster.killNodes(victim);

            browser.waitForText("12 of 13 nodes up");
            browser.waitForText("1 more node");
            assertThat(browser.countElements(".tile")).isEqualTo(NODE_COUNT);
            browser.evaluateExpression("document.querySelector('.tile.down').focus()");
            browser.waitForText(victim.address() + " · down");
            assertThat(browser.getScriptErrors()).isEmpty();
            assertThat(browser.listClippedTexts()).isEmpty();
        }
    }
}
