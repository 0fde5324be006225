package io.rangeview.cluster.metadata;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.Json;

/** The messages of {@link Channel#METADATA}. Each starts with one byte that selects its type. */
sealed interface MetadataMessage extends Encodable {
    int SUBMIT_TYPE = 0;
    int REPORT_TYPE = 1;
    int SNAPSHOT_TYPE = 2;
    int DISK_CONFIRMATION_TYPE = 3;

    static MetadataMessage readFrom(ByteReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case SUBMIT_TYPE -> new Submit(CommandBatch.readFrom(reader));
            case REPORT_TYPE ->
                new NodeReport(
                        Json.decode(reader.readBytes(), NodeInfo.class),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        new DiskUsage(reader.readLong(), reader.readLong()));
            case SNAPSHOT_TYPE -> new Snapshot(reader.readBytes());
            case DISK_CONFIRMATION_TYPE -> new DiskConfirmation();
            default -> throw new DecodingException("unknown metadata message type " + type);
        };
    }

    /** Asks the leader to propose a batch. There is no reply: the sender sees the outcome in the log. */
    record Submit(CommandBatch batch) implements MetadataMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            batch.writeTo(writer.writeByte(SUBMIT_TYPE));
        }
    }

    /**
     * A node's periodic statement about itself.
     *
     * @param minSnapshotIndex the sender asks for a snapshot with at least this index; 0 for none
     */
    record NodeReport(NodeInfo info, int epoch, long minSnapshotIndex, DiskUsage diskUsage) implements MetadataMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REPORT_TYPE)
                    .writeBytes(Json.encode(info))
                    .writeVarLong(epoch)
                    .writeVarLong(minSnapshotIndex);
            writer.writeLong(diskUsage.freeBytes()).writeLong(diskUsage.usedBytes());
        }
    }

    /** An encoded {@link MetadataSnapshot}, in reply to a {@link NodeReport}. */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Snapshot(byte[] content) implements MetadataMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SNAPSHOT_TYPE).writeBytes(content);
        }
    }

    /** An operator's statement that no reachable node runs on an old copy of its disk. It needs no leader. */
    record DiskConfirmation() implements MetadataMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(DISK_CONFIRMATION_TYPE);
        }
    }
}
