package io.rangeview.transport.netty;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.FeatureVersions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.UUID;

/**
 * The first frame in each direction of a connection: who the sender is. A later release may append fields.
 *
 * @param claimedName see {@link TransportOptions#claimedName}. It is omitted if it is empty and no field follows
 */
record Hello(
        UUID clusterId,
        int shardCount,
        int shardIndex,
        long nodeId,
        long incarnation,
        InetSocketAddress listenAddress,
        FeatureVersions featureVersions,
        String claimedName)
        implements Encodable {

    static final int MAX_BYTES = 512;
    private static final int MAX_PORT = 65_535;

    Hello(
            UUID clusterId,
            int shardCount,
            int shardIndex,
            long nodeId,
            long incarnation,
            InetSocketAddress listenAddress,
            FeatureVersions featureVersions) {
        this(clusterId, shardCount, shardIndex, nodeId, incarnation, listenAddress, featureVersions, "");
    }

    static Hello readFrom(ByteReader reader) {
        return new Hello(
                new UUID(reader.readLong(), reader.readLong()),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readLong(),
                reader.readLong(),
                readAddress(reader),
                FeatureVersions.readFrom(reader),
                reader.hasRemaining() ? reader.readString() : "");
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeVarLong(shardCount)
                .writeVarLong(shardIndex)
                .writeLong(nodeId)
                .writeLong(incarnation)
                .writeBytes(listenAddress.getAddress().getAddress())
                .writeVarLong(listenAddress.getPort());
        featureVersions.writeTo(writer);
        if (!claimedName.isEmpty()) {
            writer.writeString(claimedName);
        }
    }

    Hello withFeatureVersions(FeatureVersions versions) {
        return new Hello(clusterId, shardCount, shardIndex, nodeId, incarnation, listenAddress, versions, claimedName);
    }

    private static InetSocketAddress readAddress(ByteReader reader) {
        byte[] address = reader.readBytes();
        int port = reader.readVarInt();
        if (port > MAX_PORT) {
            throw new DecodingException("port " + port + " exceeds " + MAX_PORT);
        }
        try {
            return new InetSocketAddress(InetAddress.getByAddress(address), port);
        } catch (UnknownHostException exception) {
            throw new DecodingException("an IP address cannot have " + address.length + " bytes", exception);
        }
    }
}
