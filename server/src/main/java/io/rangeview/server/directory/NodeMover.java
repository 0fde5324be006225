package io.rangeview.server.directory;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.storage.ChecksummedFile;
import java.net.HttpURLConnection;

/** Lets a stopped node start at another address, as the same member of the same cluster. */
public final class NodeMover {
    private NodeMover() {}

    /**
     * Records the address in {@code configuration}.
     *
     * @throws ConfigurationException if the node answers at its old address, so that {@code directory} is a copy
     */
    public static void moveNode(NodeConfiguration configuration, DataDirectory directory) {
        NodeIdentity identity = directory.readIdentity();
        ClusterMetadata metadata = MetadataRecovery.readMetadata(new ChecksummedFile(directory.getMetadataFile()));
        Member member = metadata == null ? null : metadata.findMember(identity.nodeId());
        if (member != null
                && !isOriginalOfClone(member.info(), configuration)
                && isRunning(member.info(), configuration)) {
            throw new ConfigurationException(
                    "node " + member.getId() + " still runs at " + member.info().formatName() + ", so "
                            + directory.getPath()
                            + " is a copy. Run 'rangeview clone-node' to use it beside the original; to move the node, stop it and copy its directory again");
        }
        directory.recordLocation(identity.clusterId(), configuration.getInternodeAddress());
    }

    /** The metadata of a clone that has not started yet lists the addresses that it must never dial. */
    private static boolean isOriginalOfClone(NodeInfo info, NodeConfiguration configuration) {
        OriginalCluster original = new ClusterDirectory(configuration.clusterDirectory()).readOriginal();
        return original != null && original.getAddresses().contains(info.getInternodeAddress());
    }

    /** Another node may have taken the address, so only the id is evidence. Reading it needs the superuser's password, which a node may lack. */
    private static boolean isRunning(NodeInfo info, NodeConfiguration configuration) {
        try {
            ClientCredentials credentials = configuration.requiresCredentials()
                    ? new ClusterDirectory(configuration.clusterDirectory()).readClientCredentials()
                    : null;
            return new AdminClient(info.address(), info.adminPort(), credentials)
                            .describeNode()
                            .id()
                    == info.id();
        } catch (AdminException exception) {
            if (exception.getStatusCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw new ConfigurationException("a node runs at " + info.formatName()
                        + " and refuses the password, so it may be the original. Stop it, or put its password into "
                        + configuration.clusterDirectory());
            }
            return false;
        } catch (ConfigurationException _) {
            return false;
        }
    }
}
