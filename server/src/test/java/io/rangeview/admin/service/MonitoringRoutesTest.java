package io.rangeview.admin.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoringRoutesTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

    private FakeNode node = new FakeNode();

    @Test
    void exportsViewAndJobMetricsWithEscapedLabelsAndNoSeriesPerRangeOrPeer() throws IOException {
        node = LargeCluster.createNode();
        String viewLabel = "view=\"ks.<img src=x onerror=\\\"alert(1)\\\">\\\\\"";

        List<String> lines = sendGet("/metrics").lines().toList();

        assertThat(lines)
                .contains(
                        "rangeview_view_lag_bound_seconds{" + viewLabel + "} 0.25",
                        "rangeview_view_unreadable_segments{state=\"building\"," + viewLabel + "} 125952.0",
                        "rangeview_refused_requests_total{cause=\"overloaded\"} 0.0",
                        "rangeview_stage_seconds_total{stage=\"write_commit\"} 3.0",
                        "rangeview_stage_runs_total{stage=\"write_commit\"} 2.0",
                        "rangeview_drifted_segments_total 0.0",
                        "rangeview_cluster_reachable_nodes 299.0")
                .anyMatch(line ->
                        line.startsWith("rangeview_job_progress_ratio{id=\"1\",kind=\"rebuild\",state=\"running\","
                                + viewLabel + "} 0.083"))
                .filteredOn(line -> line.startsWith("rangeview_"))
                .hasSizeLessThan(LargeCluster.NODE_COUNT);
    }

    @Test
    void exportsOnlyFullRepairsAsTheLastRepairAndZeroBeforeTheFirst() throws IOException {
        assertThat(sendGet("/metrics").lines()).contains("rangeview_last_repair_end_timestamp_seconds 0.0");

        node = LargeCluster.createNode();
        assertThat(sendGet("/metrics").lines()).contains("rangeview_last_repair_drifted_segments 2.0");
    }

    @Test
    void isAliveButNotReadyWithoutAMajorityOfNodes() throws IOException {
        node.statuses.remove(3L);
        assertThat(sendGet("/ready")).startsWith("HTTP/1.1 200");

        node.statuses.remove(2L);
        assertThat(sendGet("/ready")).startsWith("HTTP/1.1 503").contains("only 1 of 3 nodes");
        assertThat(sendGet("/health")).startsWith("HTTP/1.1 200");
    }

    @Test
    void isNotReadyWhileItWarmsUp() throws IOException {
        node.warmingNodeId = node.describeNode().id();

        assertThat(sendGet("/ready")).startsWith("HTTP/1.1 503").contains("warming up");
    }

    @Test
    void isNotReadyUntilItServesCql() throws IOException {
        node.isServing = false;

        assertThat(sendGet("/ready")).startsWith("HTTP/1.1 503").contains("does not serve CQL");
    }

    @Test
    void exportsTheVersionAndTheLatencyOfEachUsedTable() throws IOException {
        assertThat(sendGet("/metrics").lines().filter(line -> line.matches("rangeview_(build|table_\\w+_count).*")))
                .containsExactly(
                        "rangeview_build_info{version=\"\"} 1",
                        "rangeview_table_request_duration_seconds_count{operation=\"view_read\",table=\"ks.by_driver\"} 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /                          | cross-site  | document | 200
            GET /                          | cross-site  | iframe   | 403
            GET /v1/dashboard              | same-origin | empty    | 200
            GET /v1/dashboard              | same-site   | empty    | 403
            GET /v1/dashboard              | cross-site  | document | 403
            GET /metrics                   | cross-site  | script   | 403
            POST /v1/repair                | same-origin | empty    | 403
            GET /page/main.js              | same-origin | script   | 200
            GET /page/missing.js           | same-origin | script   | 404
            GET /page/..%2FDocument.class  | none        | document | 404
            """)
    void servesBrowsersOnlyTheStatusPageAndItsOwnReads(
            String request, String site, String destination, int expectedCode) throws IOException {
        String headers = "Sec-Fetch-Site: " + site + "\r\nSec-Fetch-Dest: " + destination + "\r\n";

        assertThat(sendRequest(request, headers))
                .startsWith("HTTP/1.1 " + expectedCode)
                .contains("default-src 'none'");
    }

    private String sendGet(String path) throws IOException {
        return sendRequest("GET " + path, "");
    }

    private String sendRequest(String methodAndPath, String headers) throws IOException {
        try (AdminServer server = new AdminServer(new InetSocketAddress(ADDRESS, 0), node, null, false);
                Socket socket = new Socket(ADDRESS, server.getAddress().getPort())) {
            String request = methodAndPath + " HTTP/1.1\r\nHost: 127.0.0.1\r\n" + headers + "Connection: close\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
