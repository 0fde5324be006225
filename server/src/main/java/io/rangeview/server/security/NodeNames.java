package io.rangeview.server.security;

import io.rangeview.server.config.ConfigurationException;
import java.net.InetAddress;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** What the certificate of a node names. */
public record NodeNames(UUID clusterId, InetAddress address, List<String> dnsNames) {
    private static final Pattern DNS_NAME =
            Pattern.compile("(?=.{1,253}$)(\\*\\.)?([\\p{Alnum}-]{1,63}\\.)*(?!\\d+$)[\\p{Alnum}-]{1,63}");

    public NodeNames {
        for (String name : dnsNames) {
            if (!DNS_NAME.matcher(name).matches()) {
                throw new ConfigurationException("'" + name + "' is not a DNS name");
            }
        }
    }

    /**
     * Returns the name that {@code address} was resolved from, or else its reverse DNS name, which the Java driver
     * expects in the certificate. It may block on a DNS query.
     */
    public static List<String> findDefaultDnsNames(InetAddress address) {
        String name = address.isLoopbackAddress() ? "localhost" : address.getHostName();
        return DNS_NAME.matcher(name).matches() ? List.of(name) : List.of();
    }
}
