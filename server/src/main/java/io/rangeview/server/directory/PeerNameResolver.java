package io.rangeview.server.directory;

import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Json;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.DurableFile;
import io.rangeview.storage.StorageException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the names of moved peers, and stores each successful lookup for an outage of DNS. Only this node's resolver supplies a stored
 * address, never a peer, so a disk snapshot confirms no clone at another address. Thread-safe.
 */
public final class PeerNameResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNameResolver.class);
    private static final String FILE_NAME = "peer-names";
    private static final int MAX_NAME_COUNT = 4096;

    private record StoredLookups(Map<String, List<String>> addressesByName) {}

    private final DurableFile file;
    private final SequencedMap<String, List<String>> addressesByName = new LinkedHashMap<>();

    /** Blocks on the disk. */
    public PeerNameResolver(DataDirectory directory) {
        file = new ChecksummedFile(directory.getPath().resolve(FILE_NAME));
        try {
            byte[] content = file.read();
            if (content != null) {
                addressesByName.putAll(Json.decode(content, StoredLookups.class).addressesByName());
            }
        } catch (StorageException | DecodingException failure) {
            LOGGER.warn("Ignoring the stored addresses of peers: {}", failure.getMessage());
        }
    }

    /** Returns the addresses of the last successful lookup of {@code name}, or none. Blocks on DNS and the disk. */
    public List<InetAddress> resolveName(String name) {
        try {
            List<InetAddress> addresses = List.of(InetAddress.getAllByName(name));
            storeAddresses(
                    name,
                    addresses.stream().map(InetAddress::getHostAddress).sorted().toList());
            return addresses;
        } catch (UnknownHostException _) {
            return getStoredAddresses(name);
        }
    }

    private synchronized List<InetAddress> getStoredAddresses(String name) {
        return addressesByName.getOrDefault(name, List.of()).stream()
                .map(InetAddress::ofLiteral)
                .toList();
    }

    private synchronized void storeAddresses(String name, List<String> addresses) {
        if (addresses.equals(addressesByName.putLast(name, addresses))) {
            return;
        }
        if (addressesByName.size() > MAX_NAME_COUNT) {
            addressesByName.pollFirstEntry();
        }
        try {
            file.write(Json.encode(new StoredLookups(addressesByName)));
        } catch (StorageException failure) {
            LOGGER.warn("Cannot store the addresses of {}: {}", name, failure.getMessage());
        }
    }
}
