package io.rangeview.server.directory;

import io.netty.util.NetUtil;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * Where a node last ran: {@code [IP address bytes][port:4][directoryBirthMillis:8][hostName, unless empty]}. A start anywhere else shows that the
 * data directory was copied or moved.
 *
 * @param address the internode address
 * @param directoryBirthMillis the birth time of the data directory's lock file, which a file copy does not preserve
 * @param hostName the DNS name under which the node ran at {@code address}, or empty
 */
public record NodeLocation(InetSocketAddress address, long directoryBirthMillis, String hostName) {
    static NodeLocation readFrom(ByteReader reader) {
        try {
            InetAddress host = InetAddress.getByAddress(reader.readBytes());
            return new NodeLocation(
                    new InetSocketAddress(host, reader.readInt()),
                    reader.readLong(),
                    reader.hasRemaining() ? reader.readString() : "");
        } catch (UnknownHostException exception) {
            throw new DecodingException("the identity file holds an invalid IP address", exception);
        }
    }

    /** Formats {@code address} as {@code IP:port}. */
    public static String formatAddress(InetSocketAddress address) {
        return NetUtil.toSocketAddressString(address.getAddress().getHostAddress(), address.getPort());
    }

    void writeTo(ByteWriter writer) {
        writer.writeBytes(address.getAddress().getAddress())
                .writeInt(address.getPort())
                .writeLong(directoryBirthMillis);
        if (!hostName.isEmpty()) {
            writer.writeString(hostName);
        }
    }
}
