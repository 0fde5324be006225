package io.rangeview.cli.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One step of a schedule.
 *
 * @param number from 1
 * @param seed selects the round's victims and durations
 */
record Round(int number, Fault fault, Activity activity, long seed) {
    /**
     * Returns the first {@code options.roundCount()} rounds of an endless sequence. Each pass has every fault once, and
     * consecutive passes give a fault each activity in turn.
     */
    static List<Round> createSchedule(ChaosOptions options) {
        var random = new SplittableRandom(options.seed());
        List<Fault> faults = new ArrayList<>(options.faults());
        List<Activity> activities = new ArrayList<>(options.activities());
        Collections.shuffle(faults, random);
        Collections.shuffle(activities, random);
        List<Round> rounds = new ArrayList<>();
        for (int index = 0; index < options.roundCount(); index++) {
            int faultIndex = index % faults.size();
            int pass = index / faults.size();
            Activity activity = activities.get((faultIndex + pass) % activities.size());
            rounds.add(new Round(index + 1, faults.get(faultIndex), activity, random.nextLong()));
        }
        return rounds;
    }

    String formatName() {
        return "round " + number + ": " + ChaosOptions.formatConstant(fault) + " during "
                + ChaosOptions.formatConstant(activity);
    }
}
