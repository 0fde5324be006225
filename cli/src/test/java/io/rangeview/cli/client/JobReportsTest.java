package io.rangeview.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.JobStatus;
import io.rangeview.admin.JobStatus.NodeProgress;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JobReportsTest {
    private static final List<NodeProgress> NODES = List.of(
            new NodeProgress("10.0.0.2", false, 1, 4, "live writes lag"),
            new NodeProgress("10.0.0.1", true, 4, 4, null));

    @Test
    void namesTheLastNodeAndTheCauseOfItsDelay() {
        assertThat(JobReports.describeProgress(createBuild(NODES)))
                .endsWith("5 of 8 units; node 10.0.0.2 is last with 1 of 4: live writes lag");
    }

    @Test
    void namesNoNodeIfTheServerListsNone() {
        assertThat(JobReports.describeProgress(createBuild(List.of()))).endsWith("5 of 8 units");
    }

    @Test
    void printsOneRowForEachNode() {
        var output = new StringWriter();

        JobReports.printNodes(createBuild(NODES), new PrintWriter(output, true));

        assertThat(output.toString()
                        .lines()
                        .skip(2)
                        .map(line -> line.replaceAll(" +", " ").strip()))
                .containsExactly("10.0.0.2 | 1 of 4 | unfinished | live writes lag", "10.0.0.1 | 4 of 4 | finished |");
    }

    private static JobStatus createBuild(List<NodeProgress> nodes) {
        return new JobStatus(
                7,
                "BUILD",
                "ks.by_driver",
                0,
                3,
                false,
                "RUNNING",
                0,
                1,
                5,
                8,
                List.of(),
                0,
                0,
                0,
                1,
                0,
                null,
                false,
                4,
                false,
                null,
                null,
                null,
                null,
                nodes);
    }
}
