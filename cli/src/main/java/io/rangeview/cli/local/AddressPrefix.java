package io.rangeview.cli.local;

import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The first three octets of a local cluster's loopback addresses. The node number is the fourth. */
public record AddressPrefix(String text) {
    public static final int MAX_NODE_NUMBER = 254;

    private static final String OCTET = "(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
    private static final Pattern LOOPBACK_PREFIX = Pattern.compile("127\\." + OCTET + "\\." + OCTET);
    private static final int MAX_RANDOM_ATTEMPTS = 20;
    private static final List<Integer> NODE_PORTS = List.of(
            NodeConfiguration.DEFAULT_CQL_PORT,
            NodeConfiguration.DEFAULT_INTERNODE_PORT,
            NodeConfiguration.DEFAULT_ADMIN_PORT);

    public static final AddressPrefix DEFAULT = new AddressPrefix("127.0.0");

    public AddressPrefix {
        if (!LOOPBACK_PREFIX.matcher(text).matches()) {
            throw new IllegalArgumentException("the address prefix must have the form 127.X.Y, got '" + text + "'");
        }
    }

    /** Returns a random prefix whose first {@code nodeCount} addresses have all node ports free. */
    public static AddressPrefix findFreePrefix(int nodeCount) {
        var random = new SecureRandom();
        for (int attempt = 0; attempt < MAX_RANDOM_ATTEMPTS; attempt++) {
            var prefix = new AddressPrefix("127." + random.nextInt(1, 255) + "." + random.nextInt(256));
            if (prefix.findPortConflict(nodeCount).isEmpty()) {
                return prefix;
            }
        }
        // macOS routes only the loopback addresses that have an alias, and those are usually in the default prefix.
        DEFAULT.checkPortsFree(nodeCount);
        return DEFAULT;
    }

    public String getAddress(int nodeNumber) {
        return text + "." + nodeNumber;
    }

    @Override
    public String toString() {
        return text;
    }

    void checkPortsFree(int nodeCount) {
        findPortConflict(nodeCount).ifPresent(conflict -> {
            throw new LocalClusterException(conflict + "; choose another --address-prefix");
        });
    }

    private Optional<String> findPortConflict(int nodeCount) {
        return IntStream.rangeClosed(1, nodeCount)
                .mapToObj(this::getAddress)
                .flatMap(address -> NODE_PORTS.stream().flatMap(port -> findBindFailure(address, port).stream()))
                .findFirst();
    }

    private static Optional<String> findBindFailure(String address, int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address, port));
            return Optional.empty();
        } catch (IOException exception) {
            return Optional.of("cannot listen on " + address + ":" + port + ": " + exception.getMessage());
        }
    }
}
