package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ParcelTable.Parcel;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A row that is spread over many data files as partial updates must give one view row, with its latest values. */
class PartialUpdateBuildIT {
    private static final int ROW_COUNT = 400;
    private static final int ROUND_COUNT = 10;
    private static final int DRIVER_COUNT = 20;

    @Test
    void buildMergesPartialUpdatesFromAllDataFiles() throws Exception {
        var random = new Random(1);
        try (var cluster = ProcessCluster.startCluster("partial-updates", 3, 16);
                var parcels = new ParcelTable(cluster)) {
            Set<Path> flushedFiles = new HashSet<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (int id = 0; id < ROW_COUNT; id++) {
                    if (round == 0) {
                        parcels.insertParcel(new Parcel(id, random.nextInt(DRIVER_COUNT), 0, "new"));
                    } else {
                        sendPartialUpdate(parcels, id, round, random);
                    }
                }
                parcels.waitForWrites();
                cluster.waitUntilHealthy();
                for (LocalNode node : cluster.listNodes()) {
                    node.createAdminClient().flushStores();
                    flushedFiles.addAll(listBaseDataFiles(node));
                }
            }
            assertThat(flushedFiles).hasSizeGreaterThanOrEqualTo(3 * ROUND_COUNT);
            assertThat(parcels.listExpectedViewRows()).hasSizeBetween(ROW_COUNT / 2, ROW_COUNT - 1);

            parcels.buildView();

            parcels.assertRowsEqualModel();
            cluster.assertNoDrift();
        }
    }

    private static void sendPartialUpdate(ParcelTable parcels, int id, int round, Random random) {
        switch (random.nextInt(16)) {
            case 0 -> parcels.deleteParcel(id);
            case 1 -> parcels.updateDriver(id, null);
            case 2 -> parcels.updateDepot(id, null);
            case 3, 4, 5 -> parcels.updateDepot(id, round);
            case 6, 7, 8, 9 -> parcels.updateStatus(id, "round " + round);
            default -> parcels.updateDriver(id, random.nextInt(DRIVER_COUNT));
        }
    }

    private static List<Path> listBaseDataFiles(LocalNode node) throws IOException {
        try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("base"))) {
            return files.filter(file -> file.toString().endsWith(".sst")).toList();
        }
    }
}
