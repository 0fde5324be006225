package io.rangeview.bench;

import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.Rate;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.RunOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark run: a load, a measurement for each rate, and a final check.
 *
 * @param rates those of all clients together; every other limit and count applies to each client
 * @param warmUp unmeasured traffic before the first measurement
 * @param durations one for each rate; the last also applies to further rates
 * @param inFlightLimits as {@code durations}; empty selects the default of the open or closed loop
 * @param manifestPagePercents as {@code durations}, the share of the pages that also select the manifest
 * @param subscriptionCounts as {@code durations}, how many drivers have a subscriber
 * @param lagSampleCount the number of lag probes to aim for in each measurement
 * @param hasTotalsView whether a third view has the totals of each depot
 * @param serverPids the local processes whose CPU time is measured; may be empty
 * @param deviceDirectory the sysfs directory of the local block device whose traffic is measured, if any
 */
public record BenchmarkOptions(
        ConnectionOptions connection,
        WorkloadOptions workload,
        RunOptions run,
        List<Rate> rates,
        Duration warmUp,
        List<Duration> durations,
        Duration progressInterval,
        List<Integer> inFlightLimits,
        List<Integer> manifestPagePercents,
        List<Integer> subscriptionCounts,
        int lagSampleCount,
        boolean isSerialReadEnabled,
        boolean hasTotalsView,
        List<Long> serverPids,
        @Nullable Path deviceDirectory) {

    public BenchmarkOptions {
        rates = List.copyOf(rates);
        durations = List.copyOf(durations);
        inFlightLimits = List.copyOf(inFlightLimits);
        manifestPagePercents = List.copyOf(manifestPagePercents);
        subscriptionCounts = List.copyOf(subscriptionCounts);
        serverPids = serverPids.stream().distinct().toList();
        if (rates.isEmpty() || rates.getFirst() instanceof Rate.Relative) {
            throw new IllegalArgumentException("the first rate must be max or a number of writes a second");
        }
        if (hasTotalsView && run.share().clientCount() > 1) {
            throw new IllegalArgumentException(
                    "only a single client can check totals, because they include the rows of all");
        }
        if (warmUp.isNegative()) {
            throw new IllegalArgumentException("warmUp must not be negative, got " + warmUp.toSeconds() + " s");
        }
        requireAtLeast("the number of durations", durations.size(), 1);
        durations.forEach(duration -> requireAtLeast("duration in seconds", duration.toSeconds(), 1));
        requireAtLeast("progressInterval in seconds", progressInterval.toSeconds(), 1);
        requireAtLeast("lagSampleCount", lagSampleCount, 0);
        inFlightLimits.forEach(limit -> requireAtLeast("maxInFlight", limit, 1));
        requireAtLeast("the number of subscriptionCounts", subscriptionCounts.size(), 1);
        subscriptionCounts.forEach(count -> requireAtLeast("subscriptionCount", count, 0));
        requireAtLeast("the number of manifestPagePercents", manifestPagePercents.size(), 1);
        for (int percent : manifestPagePercents) {
            if (percent < 0 || percent > 100) {
                throw new IllegalArgumentException("manifestPagePercent must be in 0..100, got " + percent);
            }
            if (percent > 0 && workload.profile() != Profile.FULL) {
                throw new IllegalArgumentException("pages can select the manifest only with the profile full");
            }
        }
    }

    int getManifestPagePercent(int rateIndex) {
        return manifestPagePercents.get(Math.min(rateIndex, manifestPagePercents.size() - 1));
    }

    int getSubscriptionCount(int rateIndex) {
        return subscriptionCounts.get(Math.min(rateIndex, subscriptionCounts.size() - 1));
    }

    Duration getDuration(int rateIndex) {
        return durations.get(Math.min(rateIndex, durations.size() - 1));
    }

    int getMaxInFlight(int rateIndex, int defaultLimit) {
        return inFlightLimits.isEmpty()
                ? defaultLimit
                : inFlightLimits.get(Math.min(rateIndex, inFlightLimits.size() - 1));
    }

    private static void requireAtLeast(String name, long value, long minValue) {
        if (value < minValue) {
            throw new IllegalArgumentException(name + " must be at least " + minValue + ", got " + value);
        }
    }
}
