package io.rangeview.server.directory;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a missing {@code identity}, or a checksum error in {@code identity} or {@code metadata} of a node that has no other member to copy its rows from. Such a node
 * would otherwise set the only copy of intact rows aside.
 */
public final class SoleNodeRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(SoleNodeRepair.class);

    private SoleNodeRepair() {}

    /** Changes nothing unless exactly one of the two files is damaged. */
    public static void repairFiles(
            DataDirectory directory, Path clusterDirectory, UUID clusterId, InetSocketAddress address) {
        if (DataDirectory.isPresent(directory.getPath().resolve(DataDirectory.UNTRUSTED_FILE))) {
            return;
        }
        NodeIdentity identity = DataDirectory.isPresent(directory.getPath().resolve(DataDirectory.IDENTITY_FILE))
                ? readIfIntact(directory::readIdentity)
                : null;
        ClusterMetadata metadata =
                readIfIntact(() -> MetadataRecovery.readMetadata(new ChecksummedFile(directory.getMetadataFile())));
        if (identity == null && metadata != null) {
            restoreIdentity(directory, metadata, clusterId, address);
        } else if (identity != null
                && metadata == null
                && identity.clusterId().equals(clusterId)
                && DataDirectory.isPresent(directory.getMetadataFile())
                && !new PeerRecord(clusterDirectory, identity.nodeId()).hasPeers()) {
            LOGGER.error(
                    "The file 'metadata' has a wrong checksum, and this node knows no other member. It keeps its rows, and has moved that file to {}",
                    directory.moveDamagedMetadata());
        }
    }

    private static void restoreIdentity(
            DataDirectory directory, ClusterMetadata metadata, UUID clusterId, InetSocketAddress address) {
        if (metadata.members().size() != 1 || !metadata.identity().clusterId().equals(clusterId)) {
            return;
        }
        Member member = metadata.members().getFirst();
        if (member.info().getInternodeAddress().equals(address)) {
            LOGGER.error(
                    "The file 'identity' is missing or has a wrong checksum, so this node writes it again from its metadata");
            directory.replaceIdentity(new NodeIdentity(clusterId, member.getId(), member.number() == 1, true, null));
        }
    }

    private static <T> @Nullable T readIfIntact(FileReader<T> reader) {
        try {
            return reader.readFile();
        } catch (CorruptionException damage) {
            if (damage.isReadError()) {
                throw damage;
            }
            return null;
        }
    }

    private interface FileReader<T> {
        @Nullable
        T readFile();
    }
}
