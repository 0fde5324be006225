package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.scan.ScanTable;
import io.rangeview.request.RetainedCut;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node that may lack the earlier statements of a scan by token ranges requires the warning. */
public final class ScanDirectoryTest {
    private static final int SCAN_COUNT = 32;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private long nextScanId;

    /** Reports the first statement of a scan, on the tokens below 0. */
    public static ScanTable.Request createFirstReport(long scanId) {
        return new ScanTable.Request(
                scanId,
                Shipments.TABLE.id(),
                new ScanTable.Report(
                        new ScanTable.Statement(1, Long.MIN_VALUE, 0, false, false),
                        new ScanTable.Offer(null, 0, true, false),
                        new RetainedCut(List.of()),
                        false,
                        false,
                        true));
    }

    @Test
    void warnsForTenMinutesAfterTheRestartOfAScansNode() {
        assertThat(countWarnedScans()).isZero();

        for (Machine machine : cluster.getMachines()) {
            machine.crash();
            machine.start();
            cluster.runFor(Duration.ofSeconds(10));
        }

        assertThat(countWarnedScans()).isEqualTo(SCAN_COUNT);
        cluster.runFor(Duration.ofMinutes(10));
        assertThat(countWarnedScans()).isZero();
    }

    @Test
    void warnsAfterANodeHasJoined() {
        cluster.getCluster().addMachine().start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(countWarnedScans()).isEqualTo(SCAN_COUNT);
    }

    @Test
    void warnsAfterATableHasEvictedAnUnfinishedScan() {
        ScanTable table = new ScanTable();
        assertThat(table.handleRequest(createFirstReport(0), 0).requiresWarning())
                .isFalse();
        LongStream.rangeClosed(1, 5000).forEach(scanId -> table.handleRequest(createFirstReport(scanId), 0));

        assertThat(table.handleRequest(createFirstReport(0), 0).requiresWarning())
                .isTrue();
    }

    private int countWarnedScans() {
        int warnedCount = 0;
        for (int scanIndex = 0; scanIndex < SCAN_COUNT; scanIndex++) {
            ScanTable.Request request = createFirstReport(nextScanId++);
            CompletableFuture<ScanTable.Response> response = new CompletableFuture<>();
            cluster.getMachine(0).callNode(node -> {
                var _ = node.getDatabase()
                        .sendScanRequest(request)
                        .thenAccept(result -> response.complete(result.orElseThrow()));
            });
            warnedCount += cluster.waitFor(response).requiresWarning() ? 1 : 0;
        }
        return warnedCount;
    }
}
