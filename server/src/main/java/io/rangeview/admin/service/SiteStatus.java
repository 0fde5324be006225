package io.rangeview.admin.service;

import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.SiteSummary;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeStatus;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The part of the cluster's status that concerns its sites. */
final class SiteStatus {
    private SiteStatus() {}

    /** Returns the sites of {@code nodes}, sorted by name. */
    static List<SiteSummary> summarizeSites(
            ClusterMetadata metadata, List<NodeSummary> nodes, Map<Long, NodeStatus> statuses, List<Table> builtViews) {
        List<SiteSummary> sites = new ArrayList<>();
        nodes.stream()
                .collect(Collectors.groupingBy(NodeSummary::site, TreeMap::new, Collectors.toList()))
                .forEach((name, siteNodes) -> {
                    Map<Long, NodeStatus> otherStatuses = new HashMap<>(statuses);
                    siteNodes.forEach(node -> otherStatuses.remove(node.id()));
                    sites.add(new SiteSummary(
                            name,
                            siteNodes.size(),
                            (int) siteNodes.stream().filter(NodeSummary::live).count(),
                            siteNodes.stream()
                                    .mapToInt(NodeSummary::leaderCount)
                                    .sum(),
                            name.equals(metadata.preferredSite()),
                            !metadata.ranges().isEmpty()
                                    && FailureTolerance.canServeAllRequests(metadata, otherStatuses, builtViews)));
                });
        return sites;
    }

    static List<String> listHints(ClusterMetadata metadata) {
        List<String> sites = metadata.listSites();
        List<String> hints = new ArrayList<>();
        if (metadata.findMajoritySite() != null) {
            hints.add("the loss of site " + metadata.findMajoritySite()
                    + " is not tolerated, because it gets each range's majority; add a third site");
        } else if (sites.size() == 2) {
            hints.add(
                    "a site's loss is not tolerated, because one of two sites has each range's majority; add a third site, or give one all majorities with 'rangeview replication --preferred-site NAME'");
        }
        if (sites.size() > ReplicaLayout.VIEW_SLOT_COUNT) {
            hints.add("each view range is in only three of the " + sites.size()
                    + " sites, so some requests go to another site");
        }
        if (metadata.preferredSite() != null && !sites.contains(metadata.preferredSite())) {
            hints.add("the preferred site " + metadata.preferredSite()
                    + " has no active node; run replication --preferred-site");
        }
        return hints;
    }
}
