package io.rangeview.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.Profile;
import io.rangeview.cluster.ReplicaLayout;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RoundTest {
    private static final List<Fault> FAULTS = ChaosOptions.listDefaultFaults(6, ReplicaLayout.THREE_REPLICAS);
    private static final List<Activity> ACTIVITIES = List.of(Activity.values());

    @Test
    void seedDeterminesSchedule() {
        assertThat(createSchedule(1, 30)).isEqualTo(createSchedule(1, 30)).isNotEqualTo(createSchedule(2, 30));
    }

    @Test
    void shorterScheduleIsPrefixOfLongerOne() {
        assertThat(createSchedule(1, 7)).isEqualTo(createSchedule(1, 30).subList(0, 7));
    }

    @Test
    void onePassForEachActivityCoversEveryFaultDuringEveryActivity() {
        assertThat(createSchedule(1, FAULTS.size() * ACTIVITIES.size()))
                .extracting(round -> List.of(round.fault(), round.activity()))
                .doesNotHaveDuplicates();
    }

    @Test
    void defaultsLeaveOutWhatTheClusterCannotTolerate() {
        assertThat(FAULTS).doesNotContain(Fault.TWO_DISKS);
        assertThat(ChaosOptions.listDefaultFaults(6, ReplicaLayout.TWO_WITNESSES))
                .contains(Fault.TWO_DISKS);
        assertThat(ChaosOptions.listDefaultActivities(5)).doesNotContain(Activity.LAYOUT_CHANGE);
        assertThat(ChaosOptions.listDefaultActivities(6)).isEqualTo(ACTIVITIES);
    }

    private static List<Round> createSchedule(long seed, int roundCount) {
        return Round.createSchedule(new ChaosOptions(
                seed,
                FAULTS,
                ACTIVITIES,
                roundCount,
                6,
                ReplicaLayout.THREE_REPLICAS,
                64,
                1,
                Profile.PROJECTED,
                LargeCellMode.COPY,
                1_000,
                100,
                false,
                false,
                new TreeMap<>()));
    }
}
