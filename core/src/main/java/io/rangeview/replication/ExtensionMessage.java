package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.Message;
import java.util.List;

/**
 * A message between the hosts of one group that feature version 6 ignores. It is the payload of the only entry of an append to the group
 * {@code groupId + GROUP_ID_OFFSET}, which does not exist. So it needs no finalization, which a cluster with lost nodes cannot complete.
 */
sealed interface ExtensionMessage {
    int GROUP_ID_OFFSET = 1 << 30;

    /** The ordinal is part of the wire format. */
    enum Kind {
        LOG_REQUEST,
        LOG_RESPONSE
    }

    /** Asks for the entries after {@code probe}, if the recipient's log is more recent than one that ends at {@code last}. */
    record LogRequest(LogPosition last, LogPosition probe) implements ExtensionMessage {}

    /** The sender's log ends at {@code last}. {@code entries} follow {@code previous}, and are empty if it has none for the recipient. */
    record LogResponse(LogPosition last, LogPosition previous, List<Entry> entries) implements ExtensionMessage {}

    static ExtensionMessage fromCarrier(Message carrier) {
        if (!(carrier instanceof Message.Append append) || append.entries().size() != 1) {
            throw new DecodingException("an extension message must be an append of one entry");
        }
        var in = new ByteReader(append.entries().getFirst().payload());
        return switch (in.readEnum(Kind.values())) {
            case LOG_REQUEST -> new LogRequest(MessageCodec.readPosition(in), MessageCodec.readPosition(in));
            case LOG_RESPONSE -> {
                LogPosition last = MessageCodec.readPosition(in);
                LogPosition previous = MessageCodec.readPosition(in);
                yield new LogResponse(last, previous, MessageCodec.readEntries(previous, in));
            }
        };
    }

    default Message toCarrier() {
        var out = new ByteWriter();
        switch (this) {
            case LogRequest request -> {
                MessageCodec.writePosition(request.last(), out.writeEnum(Kind.LOG_REQUEST));
                MessageCodec.writePosition(request.probe(), out);
            }
            case LogResponse response -> {
                MessageCodec.writePosition(response.last(), out.writeEnum(Kind.LOG_RESPONSE));
                MessageCodec.writePosition(response.previous(), out)
                        .writeList(response.entries(), MessageCodec::writeEntry);
            }
        }
        return new Message.Append(
                0, 0, new LogPosition(0, 0), 0, List.of(new Entry(1, 0, EntryType.COMMAND, out.toByteArray())));
    }
}
