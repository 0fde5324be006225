package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResentWriteTest {
    private static final long HASH = -1;

    private final TestRange range = new TestRange();
    private long sequence;

    @Test
    void ignoresAResendAcrossRestartsUntilItsHashIsEvicted() {
        sendWrite(HASH, update(1, DEPOT, "first"));
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "second"));
        for (int hash = 1; hash < RecentHashes.MAX_HASH_COUNT; hash++) {
            sendWrite(hash, update(2, DEPOT, "other"));
        }
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);

        assertThat(sendWrite(HASH, update(1, DEPOT, "first")).getFirst().failure())
                .isNull();
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");

        sendWrite(RecentHashes.MAX_HASH_COUNT, update(2, DEPOT, "other"));
        sendWrite(HASH, update(1, DEPOT, "first"));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("first");
    }

    @Test
    void appliesTheResendOfARefusedWriteAndTimesOutThatOfAnUnfinishedOne() {
        int lastStop = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;
        for (int stop = 0; stop <= lastStop; stop++) {
            range.write(WriteTimestamp.NONE, update(stop, DEPOT, "old"));
        }
        RowOperation delete = TestRange.deleteStops(0, lastStop + 1);
        assertThat(sendWrite(1, delete)).isEmpty();
        assertThat(sendWrite(1, delete).getFirst().failure().getKind()).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(sendWrite(HASH, update(lastStop, DEPOT, "new")).getFirst().failure())
                .isNotNull();
        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));

        sendWrite(HASH, update(lastStop, DEPOT, "new"));
        assertThat(sendWrite(1, delete).getFirst().failure()).isNull();

        assertThat(range.readValue(lastStop, DEPOT)).isEqualTo("new");
    }

    /** Each attempt has another id and another writer, as it has on a new connection. */
    private List<WriteOutcome> sendWrite(long resendHash, RowOperation operation) {
        sequence++;
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(TestRange.NOW_MICROS - 1, sequence);
        var write = new PartitionWrite(TestRange.TABLE_ID, 1, TestRange.ROUTE, List.of(operation), timestamp, true);
        return range.apply(Command.encodeWrite(
                TestRange.NOW_MICROS,
                new WriteId(2, sequence, sequence, resendHash),
                EncodedWrite.create(WriteKind.PLAIN, write)));
    }
}
