package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.Membership;
import io.rangeview.raft.Message;
import io.rangeview.replication.audit.BatchHeader;
import io.rangeview.simulation.ByteMutator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    static List<Message> listMessages() {
        LogPosition position = new LogPosition(1L << 40, 3);
        List<Entry> entries = List.of(
                new Entry(position.index() + 1, 4, EntryType.NO_OP, new byte[0]),
                new Entry(position.index() + 2, 5, EntryType.COMMAND, new byte[] {1, 2, 3}));
        return List.of(
                new Message.Append(5, 6, position, 7, entries),
                new Message.Heartbeat(5, 6, position, 7, 8, 9, true),
                new Message.LogBase(
                        5,
                        new AppliedPosition(
                                6,
                                4,
                                Membership.ofVoters(7, List.of(1L, 2L, 3L)).withWitnesses(List.of(3L)))),
                new Message.Retention(5, 6, 7),
                new Message.Commit(5, 6),
                new Message.TimeoutNow(5),
                new Message.ReadIndexResponse(5, 6, 7),
                new Message.VerificationResponse(5, 6, 7),
                new Message.Acknowledgement(5, 6, 7, true, false),
                new Message.Rejection(5, 6, position),
                new Message.ReadIndexRequest(5, 6, true),
                new Message.VerificationRequest(5, 6),
                new Message.ConnectionRequest(5, 6),
                new Message.ConnectionResponse(5, 6),
                new Message.VoteConfirmationRequest(5, 6),
                new Message.VoteRequest(5, 6, true, position),
                new Message.VoteResponse(5, 6, false, true),
                new Message.UnsyncedVote(5, 6),
                new Message.ExclusionRequest(5),
                new Message.FenceRequest(5, 6, new LogPosition(7, 4)),
                new Message.FenceResponse(5, 6, new LogPosition(8, 4), 7, true, -9));
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void decodesWhatItEncodesAndRejectsEveryTruncation(Message message) {
        ByteWriter out = new ByteWriter();
        MessageCodec.writeMessage(message, out);
        Message decoded = MessageCodec.readMessage(new ByteReader(out.toByteArray()));
        assertThat(decoded)
                .isInstanceOf(message.getClass())
                .usingRecursiveComparison()
                .isEqualTo(message);
        for (int length = 0; length < out.getLength(); length++) {
            ByteReader truncated = new ByteReader(out.getArray(), 0, length);
            assertThatThrownBy(() -> MessageCodec.readMessage(truncated)).isInstanceOf(DecodingException.class);
        }
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void decodesOrRejectsChangedBytes(Message message) {
        ByteWriter out = new ByteWriter();
        MessageCodec.writeMessage(message, out);
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 2_000; iteration++) {
            ByteReader changed = new ByteReader(ByteMutator.mutateBytes(out.toByteArray(), random));
            Throwable failure = catchThrowable(() -> MessageCodec.readMessage(changed));
            if (failure != null) {
                assertThat(failure).isInstanceOf(DecodingException.class);
            }
        }
    }

    @Test
    void rejectsUnknownFormatVersion() {
        assertThatThrownBy(() -> BatchHeader.readFrom(new ByteReader(new byte[] {4})))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining("must be 3, got 4");
    }
}
