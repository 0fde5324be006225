package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.JobStatus.NodeProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.codec.Json;
import io.rangeview.flow.MaintenanceLimit;
import io.rangeview.node.NodeStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class JobNodesTest {
    private final FakeNode node = new FakeNode();
    private final Job job = new Job(
            1,
            new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 1, false),
            false,
            JobState.RUNNING,
            0,
            Map.of(1L, createProgress(8, 8), 2L, createProgress(3, 4), 3L, createProgress(4, 16)),
            1,
            0,
            JobTotals.ZERO,
            null);

    @Test
    void listsTheLastNodeFirstWithTheCauseOfItsDelay() {
        node.statuses.remove(2L);
        replaceMaintenanceJson(
                3,
                "{\"bytes_per_second\":1,\"charged_bytes\":1,\"limit\":\"CPU\",\"is_slow\":true,\"expiry_lag_millis\":0}");

        assertThat(JobNodes.listNodes(node.getMetadata(), job, node.statuses))
                .containsExactly(
                        new NodeProgress(
                                "127.0.0.3",
                                false,
                                4,
                                16,
                                "it is slower than its peers, and its CPUs have no idle time"),
                        new NodeProgress("127.0.0.2", false, 3, 4, "it is down"),
                        new NodeProgress("127.0.0.1", true, 8, 8, null));
    }

    @Test
    void statesNoCauseForANodeWhoseReleaseReportsNoBudget() {
        replaceMaintenanceJson(3, "null");

        assertThat(node.statuses.get(3L).maintenance().limit()).isEqualTo(MaintenanceLimit.NONE);
        assertThat(JobNodes.listNodes(node.getMetadata(), job, node.statuses).getFirst())
                .isEqualTo(new NodeProgress("127.0.0.3", false, 4, 16, null));
    }

    @Test
    void listsNoNodesOfAnEndedJob() {
        assertThat(JobNodes.listNodes(node.getMetadata(), job.withState(JobState.DONE), node.statuses))
                .isEmpty();
    }

    private void replaceMaintenanceJson(long nodeId, String json) {
        String status = new String(Json.encode(node.statuses.get(nodeId)), StandardCharsets.UTF_8)
                .replaceFirst("\"maintenance\":\\{[^}]*}", "\"maintenance\":" + json);
        node.statuses.put(nodeId, Json.decode(status.getBytes(StandardCharsets.UTF_8), NodeStatus.class));
    }

    private static JobProgress createProgress(int completedCount, int totalCount) {
        return new JobProgress(
                0, completedCount == totalCount, completedCount, totalCount, List.of(), List.of(), 0, 0, 0, null);
    }
}
