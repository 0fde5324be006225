package io.rangeview.table.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.table.transaction.PipelineHistory.Feature;
import io.rangeview.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories of pipelined writes have a serial order. {@code -Dhistories.count=100000} runs more of them. */
final class PipelinedHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("histories.count", 1500);

    /** An eviction takes about as long as this many histories. */
    private static final int EVICTION_COST = 10;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW",
                "SINGLES OTHER_CLIENTS PIPELINE SKEW",
                "SINGLES OTHER_CLIENTS CONDITIONS STOCK_DRIVER",
                "SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW EVICTION",
                "BATCHES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW",
                "BATCHES OTHER_CLIENTS PIPELINE SPARSE",
                "BATCHES SINGLES OTHER_CLIENTS PIPELINE SKEW",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS STOCK_DRIVER",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW EVICTION",
                "BATCHES SINGLES OTHER_CLIENTS PIPELINE EVICTION",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS ORDERED_SESSION DUPLICATES",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS ORDERED_SESSION EVICTION",
                "BATCHES OTHER_CLIENTS PIPELINE SPARSE FAST_CLIENTS",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS FAST_CLIENTS",
                "BATCHES SINGLES OTHER_CLIENTS FAST_CLIENTS EVICTION",
                "SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES LISTS READS",
                "SINGLES OTHER_CLIENTS PIPELINE STOCK_DRIVER LISTS READS",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES READS",
                "BATCHES SINGLES OTHER_CLIENTS PIPELINE SKEW LISTS READS",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES LISTS READS",
                "BATCHES SINGLES OTHER_CLIENTS STOCK_DRIVER LISTS EVICTION",
                "BATCHES OTHER_CLIENTS PIPELINE SPARSE MAPS",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW MAPS",
                "BATCHES SINGLES OTHER_CLIENTS CONDITIONS STOCK_DRIVER MAPS READS"
            })
    void everyHistoryHasASerialOrder(String features) {
        List<PipelineHistory> wrongHistories = runHistories(FeatureVersions.SUPPORTED.latest(), features)
                .filter(history -> !history.hasSerialOrder())
                .toList();

        assertThat(wrongHistories.stream().limit(3))
                .as("%d histories without a serial order", wrongHistories.size())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BATCHES SINGLES DUPLICATES SKEW",
                "BATCHES PIPELINE SPARSE STOCK_DRIVER",
                "BATCHES SINGLES PIPELINE SKEW EVICTION",
                "BATCHES SINGLES PIPELINE DUPLICATES LISTS READS"
            })
    void oneClientWithoutConditionsIsNeverRefused(String features) {
        assertThat(runHistories(FeatureVersions.SUPPORTED.latest(), features)
                        .filter(history -> history.countFailedWrites() > 0 || !history.hasSerialOrder())
                        .limit(3))
                .isEmpty();
    }

    /** In this seed, a range's clock steps back between a late batch's first vote and its last. */
    @Test
    void issueBoundDoesNotOutlastAStepOfAClock() {
        PipelineHistory history = new PipelineHistory(
                1598,
                FeatureVersions.SUPPORTED.latest(),
                parseFeatures("BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW"));

        assertThat(history.hasSerialOrder())
                .as("whether %s has a serial order", history)
                .isTrue();
    }

    /** In this seed, the evicted overtake has changed another cell of the row, so no stamp shows it. */
    @Test
    @ExpectedFailure(message = "[whether the history has a serial order]")
    void appendOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake() {
        PipelineHistory history = new PipelineHistory(
                1084,
                FeatureVersions.SUPPORTED.latest(),
                parseFeatures("BATCHES SINGLES OTHER_CLIENTS STOCK_DRIVER LISTS EVICTION"));

        assertThat(history.hasSerialOrder())
                .as("whether the history has a serial order")
                .isTrue();
    }

    @Test
    @ExpectedFailure(message = "[whether the history has a serial order]")
    void batchOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake() {
        PipelineHistory history = new PipelineHistory(
                1262,
                FeatureVersions.SUPPORTED.latest(),
                parseFeatures("BATCHES SINGLES OTHER_CLIENTS STOCK_DRIVER LISTS EVICTION"));

        assertThat(history.hasSerialOrder())
                .as("whether the history has a serial order")
                .isTrue();
    }

    @Test
    void searchRejectsTheRulesOfFeatureVersion6() {
        assertThat(runHistories(FeatureVersions.COUNTERS, "BATCHES SINGLES OTHER_CLIENTS CONDITIONS DUPLICATES SKEW")
                        .allMatch(PipelineHistory::hasSerialOrder))
                .isFalse();
    }

    private static Set<Feature> parseFeatures(String featureNames) {
        return Arrays.stream(featureNames.split(" ")).map(Feature::valueOf).collect(Collectors.toSet());
    }

    private static Stream<PipelineHistory> runHistories(int featureVersion, String featureNames) {
        Set<Feature> features = parseFeatures(featureNames);
        return IntStream.range(0, features.contains(Feature.EVICTION) ? SEED_COUNT / EVICTION_COST : SEED_COUNT)
                .mapToObj(seed -> new PipelineHistory(seed, featureVersion, features));
    }
}
