package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ViewState;
import io.rangeview.metrics.ViewLag;
import io.rangeview.node.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OmittedRowStatusTest {
    @Test
    void viewThatRefusesReadsForAnOversizedKeyIsNotReady() {
        FakeNode node = new FakeNode();
        NodeStatus.View report = new NodeStatus.View(
                FakeNode.VIEW_ID, 2, List.of(0, 1), 10, 2, 2, List.of("id = 7"), List.of(), 0, ViewLag.EMPTY);
        node.statuses.replaceAll((nodeId, status) -> FakeNode.createStatus(nodeId, status.replicas(), List.of(report)));

        ClusterStatus.ViewSummary view = ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 1)
                .views()
                .getFirst();

        assertThat(view.omittedRows()).containsExactly("id = 7");
        assertThat(view.state()).as("state of the view").isEqualTo(ViewState.UNAVAILABLE);
    }

    /** The status page shows an outage, and takes its cause from the problems and hints. */
    @Test
    void problemNamesTheViewThatRefusesReadsForAnOversizedKey() {
        FakeNode node = new FakeNode();
        node.reportOmittedRow("id = 7");

        ClusterStatus status = ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 1);

        assertThat(status.views().getFirst().state()).isEqualTo(ViewState.UNAVAILABLE);
        assertThat(status.problems() + " " + status.hints())
                .as("problems and hints")
                .contains("ks.by_driver");
    }
}
