package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReadBarrierTest {
    @Test
    void readWaitsOnlyForTheEntriesOfEarlierPeriods() {
        ReadBarrier barrier = new ReadBarrier(100, 10);
        barrier.addEntry(1, 150);
        barrier.addEntry(2, 199);
        barrier.addEntry(3, 200);

        assertThat(barrier.getIndex(289)).isEqualTo(2);
        assertThat(barrier.getIndex(290)).isEqualTo(3);
    }
}
