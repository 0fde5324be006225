package io.rangeview.simulation.cluster;

import io.rangeview.cluster.NodeInfo;
import io.rangeview.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Puts machine i in site i % 3, or i % 2.
 *
 * @param roundTripMillis between the sites 0 and 1, 0 and 2, and 1 and 2; only the first for two sites, and empty for one
 */
public record SiteLayout(List<Integer> roundTripMillis) {
    static final SiteLayout ONE_SITE = new SiteLayout(List.of());

    static SiteLayout draw(SplittableRandom random) {
        return new SiteLayout(List.of(random.nextInt(1, 31), 30, 30));
    }

    /** Sets the distances from the machine to all earlier ones, and returns its site. */
    String placeMachine(int machineIndex, SimulatedNetwork network) {
        if (roundTripMillis.isEmpty()) {
            return NodeInfo.DEFAULT_SITE;
        }
        int siteCount = roundTripMillis.size() == 1 ? 2 : 3;
        for (int otherIndex = 0; otherIndex < machineIndex; otherIndex++) {
            if (otherIndex % siteCount != machineIndex % siteCount) {
                network.setDistance(
                        SimulatedNetwork.getAddress(machineIndex),
                        SimulatedNetwork.getAddress(otherIndex),
                        Duration.ofMillis(roundTripMillis.get(machineIndex % siteCount + otherIndex % siteCount - 1))
                                .toNanos());
            }
        }
        return "site" + machineIndex % siteCount;
    }
}
