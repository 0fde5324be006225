package io.rangeview.cli.drill;

import io.rangeview.cli.local.LocalNode;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests of a {@link NodeProbe} that ended in one interval. */
record ProbeSamples(List<Sample> samples) {
    enum Kind {
        WRITE,
        VIEW_READ,
        SERIAL_READ
    }

    /**
     * One request through the node at {@code address}.
     *
     * @param error the name of the exception, or null after a success
     * @param isCausedByStop whether the connection closed, or the node said that it was shutting down
     */
    record Sample(
            String address,
            Kind kind,
            double latencyMillis,
            @Nullable String error,
            boolean isCausedByStop) {}

    ProbeSamples excludeNode(LocalNode node) {
        return filterSamples(sample -> !sample.address().equals(node.address()));
    }

    /** Removes the failures of the stopped nodes' own connections, and keeps their other requests. */
    ProbeSamples excludeStopsOf(List<LocalNode> stoppedNodes) {
        List<String> addresses = stoppedNodes.stream().map(LocalNode::address).toList();
        return filterSamples(sample -> !(sample.isCausedByStop() && addresses.contains(sample.address())));
    }

    double findMaxLatencyMillis(Kind kind) {
        return samples.stream()
                .filter(sample -> sample.kind() == kind)
                .mapToDouble(Sample::latencyMillis)
                .max()
                .orElse(0);
    }

    /** Returns the number of failures by kind of request, error and node. */
    SortedMap<String, Long> countErrors() {
        SortedMap<String, Long> counts = new TreeMap<>();
        for (Sample sample : samples) {
            if (sample.error() != null) {
                String kindName = sample.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
                counts.merge(kindName + " " + sample.error() + " at " + sample.address(), 1L, Long::sum);
            }
        }
        return counts;
    }

    private ProbeSamples filterSamples(Predicate<Sample> predicate) {
        return new ProbeSamples(samples.stream().filter(predicate).toList());
    }
}
