package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire format of one Raft {@link Message}, versioned by the {@link BatchHeader} before it.
 *
 * <p>A message is {@code [kind:1]} and its record's components in declaration order: numbers as variable-length
 * integers, booleans as one byte. An entry is {@code [term][type:1][length][payload]}; its index is implied.
 */
final class MessageCodec {
    /** The ordinal is part of the wire format. */
    private enum Kind {
        APPEND,
        HEARTBEAT,
        COMMIT,
        TIMEOUT_NOW,
        READ_INDEX_RESPONSE,
        VERIFICATION_RESPONSE,
        ACKNOWLEDGEMENT,
        REJECTION,
        READ_INDEX_REQUEST,
        VERIFICATION_REQUEST,
        VOTE_REQUEST,
        VOTE_RESPONSE,
        UNSYNCED_VOTE,
        VOTE_CONFIRMATION_REQUEST,
        CONNECTION_REQUEST,
        CONNECTION_RESPONSE,
        LOG_BASE,
        RETENTION,
        FENCE_REQUEST,
        FENCE_RESPONSE,
        EXCLUSION_REQUEST
    }

    private static final Kind[] KINDS = Kind.values();
    private static final EntryType[] ENTRY_TYPES = EntryType.values();

    private MessageCodec() {}

    static void writeMessage(Message message, ByteWriter out) {
        switch (message) {
            case Message.Append append -> {
                writeStart(Kind.APPEND, message, out).writeVarLong(append.generation());
                writePosition(append.previous(), out).writeVarLong(append.commitIndex());
                out.writeList(append.entries(), MessageCodec::writeEntry);
            }
            case Message.Heartbeat heartbeat -> {
                writeStart(Kind.HEARTBEAT, message, out).writeVarLong(heartbeat.generation());
                writePosition(heartbeat.previous(), out)
                        .writeVarLong(heartbeat.commitIndex())
                        .writeVarLong(heartbeat.round())
                        .writeVarLong(heartbeat.replicatedIndex())
                        .writeBoolean(heartbeat.isLogStart());
            }
            case Message.Commit commit -> writeStart(Kind.COMMIT, message, out).writeVarLong(commit.commitIndex());
            case Message.LogBase base ->
                Memberships.writePosition(base.position(), writeStart(Kind.LOG_BASE, message, out));
            case Message.Retention retention ->
                writeStart(Kind.RETENTION, message, out)
                        .writeVarLong(retention.redundantIndex())
                        .writeVarLong(retention.pinnedIndex());
            case Message.TimeoutNow _ -> writeStart(Kind.TIMEOUT_NOW, message, out);
            case Message.ReadIndexResponse response ->
                writeStart(Kind.READ_INDEX_RESPONSE, message, out)
                        .writeVarLong(response.requestId())
                        .writeVarLong(response.readIndex());
            case Message.VerificationResponse response ->
                writeStart(Kind.VERIFICATION_RESPONSE, message, out)
                        .writeVarLong(response.requestId())
                        .writeVarLong(response.lastIndex());
            case Message.Acknowledgement acknowledgement ->
                writeStart(Kind.ACKNOWLEDGEMENT, message, out)
                        .writeVarLong(acknowledgement.round())
                        .writeVarLong(acknowledgement.durableIndex())
                        .writeBoolean(acknowledgement.isVerified())
                        .writeBoolean(acknowledgement.isEligible());
            case Message.Rejection rejection -> {
                writeStart(Kind.REJECTION, message, out).writeVarLong(rejection.generation());
                writePosition(rejection.hint(), out);
            }
            case Message.ReadIndexRequest request ->
                writeStart(Kind.READ_INDEX_REQUEST, message, out)
                        .writeVarLong(request.requestId())
                        .writeBoolean(request.isVerified());
            case Message.VerificationRequest request ->
                writeStart(Kind.VERIFICATION_REQUEST, message, out).writeVarLong(request.requestId());
            case Message.VoteRequest request -> {
                writeStart(Kind.VOTE_REQUEST, message, out)
                        .writeVarLong(request.campaignId())
                        .writeBoolean(request.isPreVote());
                writePosition(request.last(), out);
            }
            case Message.VoteResponse response ->
                writeStart(Kind.VOTE_RESPONSE, message, out)
                        .writeVarLong(response.campaignId())
                        .writeBoolean(response.isGranted())
                        .writeBoolean(response.isVerified());
            case Message.VoteConfirmationRequest request ->
                writeStart(Kind.VOTE_CONFIRMATION_REQUEST, message, out).writeVarLong(request.requestId());
            case Message.ConnectionRequest request ->
                writeStart(Kind.CONNECTION_REQUEST, message, out).writeLong(request.nodeId());
            case Message.ConnectionResponse response ->
                writeStart(Kind.CONNECTION_RESPONSE, message, out).writeLong(response.nodeId());
            case Message.UnsyncedVote vote ->
                writeStart(Kind.UNSYNCED_VOTE, message, out).writeVarLong(vote.campaignId());
            case Message.ExclusionRequest _ -> writeStart(Kind.EXCLUSION_REQUEST, message, out);
            case Message.FenceRequest request ->
                writePosition(
                        request.committed(),
                        writeStart(Kind.FENCE_REQUEST, message, out).writeVarLong(request.requestId()));
            case Message.FenceResponse response ->
                writePosition(
                                response.last(),
                                writeStart(Kind.FENCE_RESPONSE, message, out).writeVarLong(response.requestId()))
                        .writeVarLong(response.durableIndex())
                        .writeBoolean(response.isVerified())
                        .writeLong(response.wallClockMicros());
        }
    }

    static Message readMessage(ByteReader in) {
        Kind kind = in.readEnum(KINDS);
        long term = in.readVarLong();
        return switch (kind) {
            case APPEND -> readAppend(term, in);
            case HEARTBEAT ->
                new Message.Heartbeat(
                        term,
                        in.readVarLong(),
                        readPosition(in),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readBoolean());
            case COMMIT -> new Message.Commit(term, in.readVarLong());
            case LOG_BASE -> new Message.LogBase(term, Memberships.readPosition(in));
            case RETENTION -> new Message.Retention(term, in.readVarLong(), in.readVarLong());
            case TIMEOUT_NOW -> new Message.TimeoutNow(term);
            case READ_INDEX_RESPONSE -> new Message.ReadIndexResponse(term, in.readVarLong(), in.readVarLong());
            case VERIFICATION_RESPONSE -> new Message.VerificationResponse(term, in.readVarLong(), in.readVarLong());
            case ACKNOWLEDGEMENT ->
                new Message.Acknowledgement(
                        term, in.readVarLong(), in.readVarLong(), in.readBoolean(), in.readBoolean());
            case REJECTION -> new Message.Rejection(term, in.readVarLong(), readPosition(in));
            case READ_INDEX_REQUEST -> new Message.ReadIndexRequest(term, in.readVarLong(), in.readBoolean());
            case VERIFICATION_REQUEST -> new Message.VerificationRequest(term, in.readVarLong());
            case VOTE_REQUEST -> new Message.VoteRequest(term, in.readVarLong(), in.readBoolean(), readPosition(in));
            case VOTE_RESPONSE -> new Message.VoteResponse(term, in.readVarLong(), in.readBoolean(), in.readBoolean());
            case VOTE_CONFIRMATION_REQUEST -> new Message.VoteConfirmationRequest(term, in.readVarLong());
            case CONNECTION_REQUEST -> new Message.ConnectionRequest(term, in.readLong());
            case CONNECTION_RESPONSE -> new Message.ConnectionResponse(term, in.readLong());
            case UNSYNCED_VOTE -> new Message.UnsyncedVote(term, in.readVarLong());
            case EXCLUSION_REQUEST -> new Message.ExclusionRequest(term);
            case FENCE_REQUEST -> new Message.FenceRequest(term, in.readVarLong(), readPosition(in));
            case FENCE_RESPONSE ->
                new Message.FenceResponse(
                        term, in.readVarLong(), readPosition(in), in.readVarLong(), in.readBoolean(), in.readLong());
        };
    }

    private static Message readAppend(long term, ByteReader in) {
        long generation = in.readVarLong();
        LogPosition previous = readPosition(in);
        return new Message.Append(term, generation, previous, in.readVarLong(), readEntries(previous, in));
    }

    static List<Entry> readEntries(LogPosition previous, ByteReader in) {
        int entryCount = in.readCount();
        List<Entry> entries = new ArrayList<>(entryCount);
        for (int offset = 1; offset <= entryCount; offset++) {
            Entry entry =
                    new Entry(previous.index() + offset, in.readVarLong(), in.readEnum(ENTRY_TYPES), in.readBytes());
            if (entry.type() == EntryType.MEMBERSHIP) {
                Memberships.decodeMembership(entry.payload());
            }
            entries.add(entry);
        }
        return entries;
    }

    private static ByteWriter writeStart(Kind kind, Message message, ByteWriter out) {
        return out.writeEnum(kind).writeVarLong(message.term());
    }

    static void writeEntry(Entry entry, ByteWriter out) {
        out.writeVarLong(entry.term()).writeEnum(entry.type()).writeBytes(entry.payload());
    }

    static ByteWriter writePosition(LogPosition position, ByteWriter out) {
        return out.writeVarLong(position.index()).writeVarLong(position.term());
    }

    static LogPosition readPosition(ByteReader in) {
        return new LogPosition(in.readVarLong(), in.readVarLong());
    }
}
