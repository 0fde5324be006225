package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.replication.Memberships;
import io.rangeview.request.ReadResult;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.state.RangeState;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeStateTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final int VERSION_BYTES = 3;
    private static final String ROWS_HEX = "00000004cafebabe";

    /** The row count, the length of the rows, and the rows. */
    private static final String RESULT_HEX = "0108" + ROWS_HEX;

    @ParameterizedTest
    @ValueSource(strings = {"02" + RESULT_HEX + "0000", "02" + RESULT_HEX + "00000000", "03" + RESULT_HEX})
    void decodesTheFailedConditionsOfEachFormat(String outcomeHex) {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 500; iteration++) {
            RangeState state = createStateWithFailedConditions(random);
            state.getRowBounds().markIncomplete();
            String checkpointHex = HEX.formatHex(state.encodeCheckpoint());
            assertThat(checkpointHex).contains("03" + RESULT_HEX);
            byte[] storedCheckpoint =
                    HEX.parseHex(encodeUnversionedCheckpoint(state).replace("03" + RESULT_HEX, outcomeHex));

            RangeState decoded = RangeState.decode(state.getKeyspace(), storedCheckpoint, state.encodeSchema());

            assertThat(HEX.formatHex(decoded.encodeCheckpoint())).isEqualTo(checkpointHex);
        }
    }

    @Test
    void refusesACheckpointOfALaterVersion() {
        RangeState state = new TestRange().state;
        byte[] checkpoint = state.encodeCheckpoint();
        checkpoint[VERSION_BYTES - 1]++;

        assertThatThrownBy(() -> RangeState.decode(state.getKeyspace(), checkpoint, state.encodeSchema()))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining("has version 7, expected 6");
    }

    /** Returns the checkpoint of a state without rows as release 0.2.0 wrote it. */
    private static String encodeUnversionedCheckpoint(RangeState state) {
        ByteWriter writer = new ByteWriter().writeVarLong(state.getEpoch());
        Memberships.writePosition(state.getPosition(), writer);
        writer.writeLong(state.getChain())
                .writeLong(state.getLeaderTimeMicros())
                .writeVarLong(state.getChangeLogBytes());
        writer.writeVarLong(0); // The number of table digests.
        state.getLargeColumns().writeTo(writer);
        state.getSessions().writeTo(writer);
        state.getPendingWork().writeTo(writer);
        return HEX.formatHex(writer.toByteArray());
    }

    private static RangeState createStateWithFailedConditions(Random random) {
        RangeState state = new TestRange(EntryFormat.FORMAT_3).state;
        ReadResult currentRows = new ReadResult(1, HEX.parseHex(ROWS_HEX), null, List.of());
        for (long sessionId :
                random.longs(random.nextInt(1, 4), 1, Long.MAX_VALUE).toArray()) {
            int outcomeCount = random.nextInt(1, 4);
            for (int sequence = 0; sequence < outcomeCount; sequence++) {
                state.getSessions()
                        .addOutcome(new WriteOutcome(new WriteId(sessionId, sequence, 0), null, currentRows));
            }
        }
        // A reader of the wrong format can regain its alignment in a session without failed conditions.
        random.longs(random.nextInt(3), 1, Long.MAX_VALUE)
                .forEach(sessionId ->
                        state.getSessions().addOutcome(new WriteOutcome(new WriteId(sessionId, 0, 0), null)));
        return state;
    }
}
