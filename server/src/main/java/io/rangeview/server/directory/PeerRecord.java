package io.rangeview.server.directory;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some of the members that a node has known. The file is in the cluster directory, so it outlasts the return of a data directory
 * from before they joined. One thread uses it at a time.
 */
public final class PeerRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerRecord.class);

    /** More than the other members of a cluster with one metadata voter, and few enough to change rarely. */
    private static final int MAX_PEER_COUNT = 2;

    private final Path path;
    private final long nodeId;
    private List<Long> peerIds;

    /** @throws ConfigurationException if the file exists and is unreadable */
    public PeerRecord(Path clusterDirectory, long nodeId) {
        this.path = clusterDirectory.resolve("peers-" + nodeId);
        this.nodeId = nodeId;
        try {
            this.peerIds = Files.exists(path)
                    ? Files.readAllLines(path).stream().map(Long::valueOf).toList()
                    : List.of();
        } catch (IOException | NumberFormatException exception) {
            throw new ConfigurationException(
                    "cannot read " + path + ": " + exception + ". Delete it, unless the data directory is an old copy",
                    exception);
        }
    }

    /** Returns whether the metadata in {@code directory} is from before a recorded member joined. */
    public boolean isNewerThan(DataDirectory directory) {
        if (peerIds.isEmpty()) {
            return false;
        }
        ClusterMetadata metadata = MetadataRecovery.readMetadata(new ChecksummedFile(directory.getMetadataFile()));
        return metadata == null
                || peerIds.stream()
                        .anyMatch(peerId ->
                                metadata.findMember(peerId) == null && metadata.findRemovedNode(peerId) == null);
    }

    public boolean hasPeers() {
        return !peerIds.isEmpty();
    }

    /** Call this only with current {@code metadata}. It blocks on the disk. A read-only cluster directory causes only a warning. */
    public void recordMembers(ClusterMetadata metadata) {
        List<Long> currentIds = metadata.members().stream()
                .map(Member::getId)
                .filter(memberId -> memberId != nodeId)
                .limit(MAX_PEER_COUNT)
                .toList();
        if (currentIds.equals(peerIds)) {
            return;
        }
        peerIds = currentIds;
        try {
            DurableFiles.writeFile(
                    path,
                    currentIds.stream()
                            .map(peerId -> peerId + "\n")
                            .collect(Collectors.joining())
                            .getBytes(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            LOGGER.warn(
                    "Cannot write {}, so list another node in seeds to detect an old data directory: {}",
                    path,
                    exception.toString());
        }
    }
}
