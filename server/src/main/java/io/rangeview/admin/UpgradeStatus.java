package io.rangeview.admin;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases of the nodes, and the cluster's feature version.
 *
 * @param targetFeatureVersion the version that is being finalized, or otherwise the latest that any live node supports
 */
public record UpgradeStatus(State state, int activeFeatureVersion, int targetFeatureVersion, List<NodeRelease> nodes) {
    private static final int MAX_NAMED_NODES = 5;

    /** The steps of an upgrade, in order. */
    public enum State {
        /** Not every member is known to support the target version. */
        UPGRADING,
        READY_TO_FINALIZE,
        /** Not every member has marked its data directory. A rollback is no longer possible. */
        FINALIZING,
        /** No live node supports a later version than the active one. */
        FINALIZED
    }

    /**
     * One member.
     *
     * @param release null unless it is live
     * @param latestFeatureVersion 0 unless it is live
     * @param markPending whether a finalization waits for it
     */
    public record NodeRelease(
            String address,
            String site,
            String rack,
            boolean live,
            @Nullable String release,
            int latestFeatureVersion,
            boolean markPending) {}

    /** Returns the state and the operator's next step, without a final period. */
    public String describeState() {
        return switch (state) {
            case UPGRADING ->
                "the upgrade to feature version " + targetFeatureVersion + " is unfinished: " + describeBlockingNodes();
            case READY_TO_FINALIZE ->
                "the upgrade is not finalized, so a rollback is still possible; 'rangeview upgrade --finalize' activates feature version "
                        + targetFeatureVersion;
            case FINALIZING ->
                "feature version " + targetFeatureVersion + " is being finalized: " + describeBlockingNodes();
            case FINALIZED -> "no upgrade is in progress";
        };
    }

    private String describeBlockingNodes() {
        String description = Stream.of(
                        describeNodes(
                                "install the new release on ",
                                node -> node.live() && node.latestFeatureVersion() < targetFeatureVersion),
                        describeNodes(
                                "start or remove ",
                                node -> !node.live() && (state != State.FINALIZING || node.markPending())))
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
        return description.isEmpty() ? describeNodes("waiting for ", NodeRelease::markPending) : description;
    }

    private String describeNodes(String prefix, Predicate<NodeRelease> filter) {
        List<String> addresses =
                nodes.stream().filter(filter).map(NodeRelease::address).toList();
        int namedCount = Math.min(addresses.size(), MAX_NAMED_NODES);
        return addresses.isEmpty()
                ? ""
                : prefix
                        + String.join(", ", addresses.subList(0, namedCount))
                        + (addresses.size() > namedCount ? " and " + (addresses.size() - namedCount) + " more" : "");
    }
}
