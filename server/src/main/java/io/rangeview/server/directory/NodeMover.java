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
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.nio.file.NoSuchFileException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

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

    /** Another node may have taken the address, so only the id is evidence. The original may differ from its copy in {@code require_credentials}. */
    private static boolean isRunning(NodeInfo info, NodeConfiguration configuration) {
        try {
            return hasSameId(info, null, configuration);
        } catch (AdminException plainFailure) {
            ClientCredentials credentials =
                    plainFailure.getCause() instanceof ConnectException ? null : findCredentials(configuration);
            try {
                return credentials != null && hasSameId(info, credentials, configuration);
            } catch (AdminException _) {
                return false;
            }
        }
    }

    /** @throws ConfigurationException if a node answers, but its id cannot be read with {@code credentials} */
    private static boolean hasSameId(
            NodeInfo info, @Nullable ClientCredentials credentials, NodeConfiguration configuration) {
        try {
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
            if (exception.getCause() instanceof SSLHandshakeException handshakeFailure
                    && handshakeFailure.getCause() instanceof CertificateException) {
                throw new ConfigurationException("a node runs at " + info.formatName()
                        + " with an untrusted certificate, so it may be the original. Stop it, or add its authority to ca.crt in "
                        + configuration.clusterDirectory());
            }
            throw exception;
        }
    }

    /** Returns null if the node lacks the superuser's password, and throws if its files are unusable. */
    private static @Nullable ClientCredentials findCredentials(NodeConfiguration configuration) {
        try {
            return new ClusterDirectory(configuration.clusterDirectory()).readClientCredentials();
        } catch (ConfigurationException exception) {
            if (exception.getCause() instanceof NoSuchFileException) {
                return null;
            }
            throw exception;
        }
    }
}
