package io.rangeview.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DepotRecordTest {
    private static final int DEPOT = DepotRecord.HOT_DEPOT;
    private static final int LATE_MILLIS = 3_600_000;

    private final DepotRecord record = new DepotRecord(10, 0);

    @BeforeEach
    void storeEvenShipmentsInTheDepot() {
        for (int id = 0; id < 10; id++) {
            record.tryBeginMove(id, DEPOT + id % 2);
            record.finishMove(id);
        }
    }

    @Test
    void acceptsExactPagesInBothDirections() {
        assertThat(record.checkPage(DEPOT, new int[] {2, 4, 6}, 1, 7, 1, LATE_MILLIS))
                .isNull();
        assertThat(record.checkPage(DEPOT, new int[] {6, 4, 2}, 7, 1, -1, LATE_MILLIS))
                .isNull();
    }

    @Test
    void reportsMissingExtraRepeatedAndMisorderedRows() {
        assertThat(checkLatePage(2, 6)).contains("omitted shipment 4");
        assertThat(checkLatePage(2, 3, 4, 6)).contains("returned shipment 3");
        assertThat(checkLatePage(2, 4, 6, 6)).contains("twice");
        assertThat(checkLatePage(4, 2, 6)).isNotNull();
    }

    @Test
    void allowsEitherDepotOnlyWithinTenSecondsOfAMove() {
        assertThat(record.tryBeginMove(4, DEPOT + 1)).isTrue();
        assertThat(record.tryBeginMove(4, DEPOT)).isFalse();
        assertThat(checkLatePage(2, 4, 6)).isNull();
        int startMillis = record.getNowMillis();
        record.finishMove(4);
        assertThat(record.checkPage(DEPOT, new int[] {2, 4, 6}, 1, 7, 1, startMillis + 10_000))
                .isNull();
        assertThat(checkLatePage(2, 4, 6)).contains("returned shipment 4");
    }

    private String checkLatePage(int... ids) {
        return record.checkPage(DEPOT, ids, 1, 7, 1, LATE_MILLIS);
    }
}
