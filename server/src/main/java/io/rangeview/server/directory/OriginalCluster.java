package io.rangeview.server.directory;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.NodeConfiguration;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The cluster that a clone was copied from. The clone's nodes never use its addresses.
 *
 * @param nodes its members at the time of the copy
 * @param metadataVersion the version that {@code nodes} are from; 0 in a clone of release 0.2.0
 */
public record OriginalCluster(UUID clusterId, List<NodeInfo> nodes, long metadataVersion) {
    public Set<InetSocketAddress> getAddresses() {
        return nodes.stream().map(NodeInfo::getInternodeAddress).collect(Collectors.toUnmodifiableSet());
    }

    /** @throws ConfigurationException if the node's address or a seed is an address of this cluster */
    public void checkIsNotReferencedBy(NodeConfiguration configuration) {
        checkAddress("address", configuration.getInternodeAddress());
        configuration.seeds().forEach(seed -> checkAddress("seeds", seed));
    }

    /** @throws ConfigurationException if {@code metadata} is newer and has an address that the clone would not avoid */
    void checkListsMembersOf(ClusterMetadata metadata) {
        Set<InetSocketAddress> addresses = getAddresses();
        for (Member member : metadata.members()) {
            if (metadata.version() > metadataVersion
                    && !addresses.contains(member.info().getInternodeAddress())) {
                throw new ConfigurationException(
                        "the clone was created on a node that did not know the original's node "
                                + member.info().formatName()
                                + ". Delete the clone's cluster_directory, copy the data directories on which clone-node has"
                                + " succeeded again, and run it on this node first");
            }
        }
    }

    private void checkAddress(String key, InetSocketAddress address) {
        if (getAddresses().contains(address)) {
            throw new ConfigurationException("'" + key + "' names " + NodeLocation.formatAddress(address)
                    + ", a node of the cluster that this one is copied from; use only the addresses of the copy");
        }
    }
}
