package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.BackupList;
import io.rangeview.backup.format.ArchiveSeries;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RestorableTimesTest {
    private final RestorableTimes times = new RestorableTimes(List.of(
            createSeries("first", 1500, 12_000),
            createSeries("second", 10_000, 20_900),
            new ArchiveSeries("unarchived", List.of()),
            createSeries("third", 30_000, 40_000)));

    @Test
    void listsWholeSecondsOfOverlappingSeriesAsOneInterval() {
        assertThat(times.listIntervals())
                .containsExactly(
                        new BackupList.Interval("1970-01-01T00:00:02Z", "1970-01-01T00:00:20Z"),
                        new BackupList.Interval("1970-01-01T00:00:30Z", "1970-01-01T00:00:40Z"));
    }

    @Test
    void selectsNewestCoveringBackupAndNoneInGap() {
        assertThat(times.findBackupName(9_000_000)).hasValue("first");
        assertThat(times.findBackupName(11_000_000)).hasValue("second");
        assertThat(times.findBackupName(21_000_000)).isEmpty();
    }

    @Test
    void prefersAnIntactSeriesToANewerOneWithALostFile() {
        UnaryOperator<ArchiveSeries> lossFilter =
                series -> series.backupName().equals("second") ? new ArchiveSeries("second", List.of()) : series;

        assertThat(times.findBackupName(11_000_000, lossFilter)).hasValue("first");
        assertThat(times.findBackupName(15_000_000, lossFilter)).hasValue("second");
        assertThat(times.findBackupName(21_000_000, lossFilter)).isEmpty();
    }

    private static ArchiveSeries createSeries(String name, long startMillis, long endMillis) {
        return new ArchiveSeries(name, List.of(new ArchiveSeries.RoundName(1, 1000 * startMillis, 1000 * endMillis)));
    }
}
