package io.rangeview.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import io.rangeview.storage.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * The locked data directory of one node:
 *
 * <pre>
 * lock          held by the process that uses the directory
 * identity      {@link NodeIdentity}
 * metadata      the cluster metadata that this node has published
 * damaged-metadata {@link SoleNodeRepair}
 * log/          the Raft log
 * base/, view/  the two stores; see also {@link StoreRecovery}
 * untrusted     the reason why the entries above must not be used again
 * set-aside-N/  the entries of an earlier identity; only the operator deletes them
 * scratch/      the sorted changes of a running restore
 * start-reserve {@link StartReserve}
 * feature-version {@link FeatureVersionFile}
 * </pre>
 *
 * <p>Setting data aside writes {@code untrusted} first and moves it last, so the next start completes an interrupted
 * move.
 */
public final class DataDirectory implements AutoCloseable {
    private static final String LOCK_FILE = "lock";
    static final String IDENTITY_FILE = "identity";
    static final String METADATA_FILE = "metadata";
    private static final String DAMAGED_METADATA_FILE = "damaged-metadata";
    static final String UNTRUSTED_FILE = "untrusted";
    private static final String LOG_DIRECTORY = "log";
    private static final String SET_ASIDE_PREFIX = "set-aside-";
    private static final List<String> REQUIRED_SUBDIRECTORIES = List.of(LOG_DIRECTORY, "base");
    private static final List<String> NODE_ENTRIES =
            List.of(IDENTITY_FILE, METADATA_FILE, LOG_DIRECTORY, "base", "view", StoreRecovery.SALVAGED_DIRECTORY);

    private final Path path;
    private final FileChannel lockChannel;

    private DataDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /**
     * Creates {@code path} if necessary and locks it until {@link #close}.
     *
     * @throws ConfigurationException if a node is using it, or it requires a later release
     */
    public static DataDirectory lockDirectory(Path path) {
        try {
            Directories.createPrivateDirectory(path);
            new FeatureVersionFile(path).checkIsSupported(FeatureVersions.SUPPORTED);
            FileChannel channel =
                    FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (!tryLock(channel)) {
                channel.close();
                throw new ConfigurationException("data directory " + path + " is in use by a running node");
            }
            restrictEntriesToOwner(path);
            return new DataDirectory(path, channel);
        } catch (IOException | UncheckedIOException exception) {
            throw new ConfigurationException("cannot use data directory " + path + ": " + exception, exception);
        }
    }

    /** An existing directory keeps its mode, because it can be a shared one or a mount point of another owner. */
    private static void restrictEntriesToOwner(Path path) throws IOException {
        for (String name : NODE_ENTRIES) {
            Path entry = path.resolve(name);
            try {
                Files.setPosixFilePermissions(
                        entry, PosixFilePermissions.fromString(Files.isDirectory(entry) ? "rwx------" : "rw-------"));
            } catch (FileSystemException _) {
                // The entry is absent, or its owner has given this user access through a group.
            }
        }
    }

    public Path getPath() {
        return path;
    }

    public Path getLogDirectory() {
        return path.resolve(LOG_DIRECTORY);
    }

    /** Deletes what an earlier run has left in the scratch directory, and returns its path. */
    public Path clearScratchDirectory() {
        Path directory = path.resolve("scratch").toAbsolutePath();
        IoUtil.delete(directory.toFile(), true);
        return directory;
    }

    public Path getMetadataFile() {
        return path.resolve(METADATA_FILE);
    }

    /** Returns the paths of the metadata files of earlier identities, the latest first. A file may be missing. */
    List<Path> listSetAsideMetadataFiles() {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.matches(SET_ASIDE_PREFIX + "[0-9]+"))
                    .sorted(Comparator.comparingInt(String::length)
                            .thenComparing(Comparator.naturalOrder())
                            .reversed())
                    .map(name -> path.resolve(name).resolve(METADATA_FILE))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether the directory holds no identity and no data. */
    public boolean isEmpty() {
        return NODE_ENTRIES.stream().noneMatch(this::hasEntry);
    }

    /**
     * Refuses a directory whose node last ran at another address, before anything dials a peer or sets the data aside.
     *
     * @throws ConfigurationException if the directory is a copy or its node has moved
     */
    public void checkAddress(InetSocketAddress address) {
        InetSocketAddress lastAddress = hasEntry(IDENTITY_FILE) ? findLastAddress(readIdentity()) : null;
        if (lastAddress != null && !lastAddress.equals(address)) {
            throw new ConfigurationException("data directory " + path + " belongs to the node at "
                    + NodeLocation.formatAddress(lastAddress) + ", and this node is at "
                    + NodeLocation.formatAddress(address) + ". If the directory is a copy, run 'rangeview clone-node'"
                    + " to make it part of a separate cluster. Only if the node itself has moved, and will never run at"
                    + " its old address again, run 'rangeview move-node'");
        }
    }

    /**
     * Returns whether these files, and no copy of them, have run under {@code hostName} at another IP address. The recorded address then
     * stays, so that the peers verify the name at every start: a snapshot of the disk passes this check.
     */
    public boolean hasNameMoved(String hostName, InetSocketAddress address) {
        NodeLocation location = hasEntry(IDENTITY_FILE) ? readIdentity().location() : null;
        return location != null
                && !hostName.isEmpty()
                && location.hostName().equals(hostName)
                && !location.address().equals(address)
                && location.address().getPort() == address.getPort()
                && location.directoryBirthMillis() == readBirthMillis();
    }

    /** Returns whether the files of a started node were copied since {@code identity} recorded its location. */
    public boolean isCopied(NodeIdentity identity) {
        NodeLocation location = identity.location();
        return identity.hasStarted() && location != null && location.directoryBirthMillis() != readBirthMillis();
    }

    /** Returns the stored identity, of whichever cluster and format version. */
    public NodeIdentity readIdentity() {
        return NodeIdentity.fromBytes(readFile(path.resolve(IDENTITY_FILE)));
    }

    /**
     * Returns the stored identity. An empty directory gets a new one, which is never a founder's. A directory of an
     * earlier format version is marked with the current one, so that an earlier release refuses what is written next.
     *
     * @throws CorruptionException if the content must not be used; call {@link #setDataAside}
     * @throws ConfigurationException if the directory belongs to another cluster or has a later format version
     */
    public NodeIdentity loadIdentity(UUID clusterId) {
        try {
            if (hasEntry(UNTRUSTED_FILE)) {
                throw new CorruptionException(new String(readFile(path.resolve(UNTRUSTED_FILE)), UTF_8));
            }
            if (isEmpty()) {
                return createIdentity(clusterId, false);
            }
            checkEntryExists(IDENTITY_FILE);
            byte[] storedBytes = readFile(path.resolve(IDENTITY_FILE));
            NodeIdentity identity = NodeIdentity.fromBytes(storedBytes);
            if (!identity.clusterId().equals(clusterId)) {
                throw new ConfigurationException("data directory " + path + " belongs to cluster "
                        + identity.clusterId() + ", but cluster_directory describes cluster " + clusterId);
            }
            if (identity.hasStarted()) {
                new StoreRecovery(path).installSalvagedStore();
                REQUIRED_SUBDIRECTORIES.forEach(this::checkEntryExists);
            }
            if (!Arrays.equals(storedBytes, identity.toBytes())) {
                writeFile(IDENTITY_FILE, identity.toBytes());
            }
            return identity;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Records that the log and both stores exist, and the location if none is recorded. */
    public void markStarted(NodeIdentity identity, InetSocketAddress address) {
        if (!identity.hasStarted() || identity.location() == null) {
            writeIdentity(identity.clusterId(), identity, true, new NodeLocation(address, readBirthMillis(), ""));
        }
    }

    /** Records that this directory is the current one of its node, which runs at {@code address} in the cluster. */
    public void recordLocation(UUID clusterId, InetSocketAddress address) {
        NodeIdentity identity = readIdentity();
        writeIdentity(clusterId, identity, identity.hasStarted(), new NodeLocation(address, readBirthMillis(), ""));
    }

    /** Adds {@code hostName}, which may be empty, to the recorded location. */
    public void recordHostName(String hostName) {
        NodeIdentity identity = readIdentity();
        NodeLocation location = identity.location();
        if (location != null && !location.hostName().equals(hostName)) {
            writeIdentity(
                    identity.clusterId(),
                    identity,
                    identity.hasStarted(),
                    new NodeLocation(location.address(), location.directoryBirthMillis(), hostName));
        }
    }

    /** Records durably that the content must never be served again. The log and the stores may still be open. */
    public void markUntrusted(String reason) {
        if (!hasEntry(UNTRUSTED_FILE)) {
            writeFile(UNTRUSTED_FILE, reason.getBytes(UTF_8));
        }
    }

    /** Moves the identity and all data to a new subdirectory, and returns it. The log and stores must be closed. */
    public Path setDataAside(String reason) {
        markUntrusted(reason);
        int number = 1;
        while (isPresent(path.resolve(SET_ASIDE_PREFIX + number).resolve(UNTRUSTED_FILE))) {
            number++;
        }
        Path target = path.resolve(SET_ASIDE_PREFIX + number);
        try {
            Directories.createPrivateDirectory(target);
            moveEntries(NODE_ENTRIES, target);
            moveEntries(List.of(UNTRUSTED_FILE), target);
            return target;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot move the data to " + target + ": " + exception, exception);
        }
    }

    @Override
    public void close() {
        try {
            lockChannel.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    NodeIdentity createIdentity(UUID clusterId, boolean isFounder) {
        long nodeId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        NodeIdentity identity = new NodeIdentity(clusterId, nodeId, isFounder, false, null);
        writeFile(IDENTITY_FILE, identity.toBytes());
        return identity;
    }

    void replaceIdentity(NodeIdentity identity) {
        writeFile(IDENTITY_FILE, identity.toBytes());
    }

    /** Returns the file's new path. */
    Path moveDamagedMetadata() {
        try {
            return Files.move(getMetadataFile(), path.resolve(DAMAGED_METADATA_FILE), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot move " + getMetadataFile() + ": " + exception, exception);
        }
    }

    private void writeIdentity(UUID clusterId, NodeIdentity identity, boolean hasStarted, NodeLocation location) {
        NodeIdentity updated =
                new NodeIdentity(clusterId, identity.nodeId(), identity.isFounder(), hasStarted, location);
        writeFile(IDENTITY_FILE, updated.toBytes());
    }

    /** A directory of format version 1 has no location, but its metadata lists the node. */
    private @Nullable InetSocketAddress findLastAddress(NodeIdentity identity) {
        NodeLocation location = identity.location();
        if (location != null) {
            return location.address();
        }
        ClusterMetadata metadata = MetadataRecovery.readMetadata(new ChecksummedFile(getMetadataFile()));
        Member member = metadata == null ? null : metadata.findMember(identity.nodeId());
        return member == null ? null : member.info().getInternodeAddress();
    }

    /** Without birth times the JDK returns the modification time, which for the lock file never changes either. */
    private long readBirthMillis() {
        try {
            return Files.readAttributes(path.resolve(LOCK_FILE), BasicFileAttributes.class)
                    .creationTime()
                    .toMillis();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void moveEntries(List<String> names, Path target) throws IOException {
        for (String name : names) {
            if (hasEntry(name)) {
                Files.move(path.resolve(name), target.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        Directories.sync(target);
        Directories.sync(path);
    }

    private void writeFile(String name, byte[] content) {
        try {
            DurableFiles.writeFile(path.resolve(name), content);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path.resolve(name) + ": " + exception, exception);
        }
    }

    /** @throws CorruptionException that {@linkplain CorruptionException#isReadError is a read error} after an error of the device */
    static byte[] readFile(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException exception) {
            String message = "cannot read " + file + ": " + exception;
            throw FileErrors.isReadError(exception)
                    ? FileErrors.translateReadFailure(message, exception, file, null)
                    : new UncheckedIOException(message, exception);
        }
    }

    /** Unlike {@link Files#exists}, it throws after an I/O error, which says nothing about the data. */
    static boolean isPresent(Path entry) {
        try {
            Files.readAttributes(entry, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot access " + entry + ": " + exception, exception);
        }
    }

    private boolean hasEntry(String name) {
        return isPresent(path.resolve(name));
    }

    private void checkEntryExists(String name) {
        if (!hasEntry(name)) {
            throw new CorruptionException(path.resolve(name) + " is missing");
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
