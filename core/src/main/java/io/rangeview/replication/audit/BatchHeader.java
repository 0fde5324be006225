package io.rangeview.replication.audit;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;

/**
 * The start of every message on the Raft channel: {@code [formatVersion:1]}, the components in order, and {@code [unused:1]}. Any number
 * of {@code [groupId + 2][epoch][message]}, see {@link MessageCodec}, and of {@code [0][attachment]} follow.
 * {@link DiskAudit} explains the protocol.
 *
 * @param current the sender's disk
 * @param observed the latest version of the recipient's disk that the sender has accepted
 * @param checked the recipient's last {@code observed}, which the sender found in its own history
 * @param isReplyRequested whether the sender needs a header in return to complete the exchange
 * @param isDiskStalled whether the sender can store no entry or vote at present
 */
public record BatchHeader(
        DiskVersion current,
        DiskVersion observed,
        DiskVersion checked,
        boolean isReplyRequested,
        boolean isDiskStalled) {
    private static final int FORMAT_VERSION = 3;

    public static BatchHeader readFrom(ByteReader in) {
        int formatVersion = in.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new DecodingException("Raft format version must be " + FORMAT_VERSION + ", got " + formatVersion);
        }
        BatchHeader header = new BatchHeader(
                DiskVersion.readFrom(in),
                DiskVersion.readFrom(in),
                DiskVersion.readFrom(in),
                in.readBoolean(),
                in.readBoolean());
        in.readBoolean();
        return header;
    }

    public void writeTo(ByteWriter out) {
        out.writeByte(FORMAT_VERSION);
        current.writeTo(out);
        observed.writeTo(out);
        checked.writeTo(out);
        out.writeBoolean(isReplyRequested).writeBoolean(isDiskStalled).writeBoolean(false);
    }
}
