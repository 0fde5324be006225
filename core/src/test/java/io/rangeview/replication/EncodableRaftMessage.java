package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.raft.Message;
import io.rangeview.replication.audit.BatchHeader;
import java.util.ArrayList;
import java.util.List;

/** Gives a Raft message the same encoding methods as other messages. */
public record EncodableRaftMessage(Message message) implements Encodable {
    public static EncodableRaftMessage readFrom(ByteReader reader) {
        return new EncodableRaftMessage(MessageCodec.readMessage(reader));
    }

    /** Returns the header of a batch of the Raft channel, and its messages up to the first attachment. */
    public static List<Object> splitBatch(byte[] batch) {
        ByteReader reader = new ByteReader(batch);
        List<Object> parts = new ArrayList<>(List.of(BatchHeader.readFrom(reader)));
        while (reader.hasRemaining() && reader.readVarLong() != Outbox.ATTACHMENT_TAG) {
            reader.readVarInt(); // The epoch.
            parts.add(readFrom(reader));
        }
        return parts;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        MessageCodec.writeMessage(message, writer);
    }
}
