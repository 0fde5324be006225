package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.ViewLag;
import io.rangeview.node.NodeStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MeasuredLagTest {
    @Test
    void lagBeyondTheLastBucketIsNotUnderstated() {
        var recorder = new LatencyHistogram.Recorder();
        recorder.recordLatencies(Duration.ofSeconds(20).toNanos(), 100);
        ViewLag lag = new ViewLag(recorder.toHistogram(), recorder.toHistogram());
        var report = new NodeStatus.View(FakeNode.VIEW_ID, 2, List.of(0, 1), 10, 2, 0, List.of(), List.of(), 0, lag);
        FakeNode node = new FakeNode();
        node.statuses.replaceAll((nodeId, status) -> FakeNode.createStatus(nodeId, status.replicas(), List.of(report)));

        ClusterStatus status = ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 1);

        assertThat(status.views().getFirst().measuredLag().p99Millis())
                .as("p99 of the lag in milliseconds")
                .isGreaterThanOrEqualTo(10_000);
    }
}
