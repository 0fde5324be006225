package io.rangeview.cli.local;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.cluster.metadata.RecoveryPoint;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.NodeCloner;
import io.rangeview.server.directory.NodeMover;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.storage.log.SegmentedRaftLog;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.table.command.StoredSchemas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;

/** The files of a node that is not running. The node cannot start until {@link #close}. */
public final class StoppedNode implements AutoCloseable {
    private static final long STORE_MEMORY_BYTES = 128L << 20;

    private final DataDirectory directory;

    private StoppedNode(DataDirectory directory) {
        this.directory = directory;
    }

    /** Locks {@code dataDirectory}, and fails if a node is using it or it belongs to another user. */
    public static StoppedNode openDirectory(Path dataDirectory) {
        if (!Files.isRegularFile(dataDirectory.resolve("identity"))) {
            throw new IllegalArgumentException(dataDirectory + " is not the data directory of a node");
        }
        checkOwner(dataDirectory.resolve("identity"));
        return new StoppedNode(DataDirectory.lockDirectory(dataDirectory));
    }

    public ClusterMetadata readMetadata() {
        ClusterMetadata metadata = MetadataRecovery.readMetadata(new ChecksummedFile(directory.getMetadataFile()));
        if (metadata == null) {
            throw new IllegalArgumentException("the node in " + directory.getPath() + " has not joined a cluster");
        }
        return metadata;
    }

    /** Damages up to {@code rowCount} rows of a table, view or index, and returns the range of each. */
    public List<Integer> injectDrift(String keyspace, String tableName, DriftKind kind, int rowCount) {
        ClusterMetadata metadata = readMetadata();
        Table namedTable = metadata.schema().findTable(keyspace, tableName);
        Table table = namedTable != null ? namedTable : metadata.schema().findIndex(keyspace, tableName);
        if (table == null) {
            throw new IllegalArgumentException(
                    "table or view " + keyspace + "." + tableName + " does not exist in " + directory.getPath());
        }
        try (RocksStores stores = RocksStores.open(directory.getPath(), STORE_MEMORY_BYTES)) {
            return DriftInjector.damageRows(
                    stores.getBaseStore(), stores.getViewStore(), metadata, table, kind, rowCount);
        }
    }

    /** Makes this node the only voter of the metadata group. See {@link MetadataRecovery}. */
    public void forceSingleMetadataVoter() {
        long nodeId =
                directory.loadIdentity(readMetadata().identity().clusterId()).nodeId();
        MetadataRecovery.forceSingleVoter(
                new ChecksummedFile(directory.getMetadataFile()), nodeId, this::findNewestSchema);
    }

    public RecoveryPoint findRecoveryPoint() {
        return MetadataRecovery.findRecoveryPoint(
                new ChecksummedFile(directory.getMetadataFile()), this::findNewestSchema);
    }

    /** Lets the node start at the address in {@code configuration}, as the same member of the same cluster. */
    public void moveNode(NodeConfiguration configuration) {
        NodeMover.moveNode(configuration, directory);
    }

    /** See {@link NodeCloner#cloneNode}. */
    public ClusterIdentity cloneNode(NodeConfiguration configuration) {
        return NodeCloner.cloneNode(configuration, directory);
    }

    @Override
    public void close() {
        directory.close();
    }

    /** The node could not read the files that another user, such as root, writes. */
    private static void checkOwner(Path identityFile) {
        try {
            UserPrincipal owner = Files.getOwner(identityFile);
            if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IllegalArgumentException(identityFile + " belongs to the user " + owner.getName()
                        + "; run this command as that user, for example after 'runuser -u " + owner.getName() + " --'");
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the owner of " + identityFile + ": " + exception, exception);
        }
    }

    private Schema findNewestSchema(ClusterMetadata metadata, long maxVersion) {
        // Refuses untrusted or incomplete data, which opening the files would otherwise hide.
        directory.loadIdentity(metadata.identity().clusterId());
        try (SegmentedRaftLog log = SegmentedRaftLog.open(
                        directory.getLogDirectory(), RaftLogOptions.forStoreMemory(STORE_MEMORY_BYTES));
                RocksStores stores = RocksStores.open(directory.getPath(), STORE_MEMORY_BYTES)) {
            return new StoredSchemas(stores.getBaseStore(), log).findNewestSchema(metadata, maxVersion);
        }
    }
}
