package io.rangeview.server.directory;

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
 */
public record OriginalCluster(UUID clusterId, List<NodeInfo> nodes) {
    public Set<InetSocketAddress> getAddresses() {
        return nodes.stream().map(NodeInfo::getInternodeAddress).collect(Collectors.toUnmodifiableSet());
    }

    /** @throws ConfigurationException if the node's address or a seed is an address of this cluster */
    public void checkIsNotReferencedBy(NodeConfiguration configuration) {
        checkAddress("address", configuration.getInternodeAddress());
        configuration.seeds().forEach(seed -> checkAddress("seeds", seed));
    }

    private void checkAddress(String key, InetSocketAddress address) {
        if (getAddresses().contains(address)) {
            throw new ConfigurationException("'" + key + "' names " + NodeLocation.formatAddress(address)
                    + ", a node of the cluster that this one is copied from; use only the addresses of the copy");
        }
    }
}
