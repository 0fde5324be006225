package io.rangeview.table.transaction;

import static io.rangeview.table.transaction.TestWrites.isRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.stream.TestStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two ranges truncate a table with a change stream between the prepares of a logged batch and its decision. */
final class TruncatedStreamTest {
    private final ScriptedRanges ranges = new ScriptedRanges();
    private final List<TestStream> streams =
            List.of(new TestStream(ranges.getRange(0)), new TestStream(ranges.getRange(1)));

    @BeforeEach
    void truncateDuringBatch() {
        streams.forEach(stream -> stream.setTable(ChangeStreams.setEnabled(TestRange.TABLE, true)));
        var _ = ranges.startTransaction(setNote(0, "old"), setNote(1, "old"));
        ranges.deliverAll(isRequest(Prepare.class));
        streams.forEach(TestStream::truncateTable);
    }

    @Test
    void theBatchPrecedesTheTruncationAndWritesOfTheNewTableFollowIt() {
        assertThat(ranges.write(setNote(0, "early"))).isCompleted();
        ranges.deliverAll();
        assertThat(ranges.write(setNote(0, "new"))).isCompleted();

        assertThat(streams.get(0).describeChanges())
                .containsExactly("INSERT [] [old]", "TRUNCATE [] []", "INSERT [] [early]", "UPDATE [early] [new]");
        assertThat(streams.get(1).describeChanges()).containsExactly("INSERT [] [old]", "TRUNCATE [] []");
    }

    @Test
    void aSecondTruncationFollowsTheFirst() {
        streams.forEach(TestStream::truncateTable);
        ranges.deliverAll();

        assertThat(streams.get(1).describeChanges())
                .containsExactly("INSERT [] [old]", "TRUNCATE [] []", "TRUNCATE [] []");
    }

    @Test
    void anAbortReleasesTheTruncation() {
        ranges.messages.clear();
        ranges.isCoordinatorReachable = false;
        ranges.runFor(Duration.ofSeconds(1), _ -> true);

        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.describeChanges()).containsExactly("TRUNCATE [] []"));
    }

    @Test
    void aRestartKeepsTheDeferralUntilTheBatchIsApplied() {
        int streamId = ChangeStreams.getStreamId(
                streams.get(1).getSchema(), streams.get(1).getTable());
        assertThat(loadState().getSchema().isTruncationDeferred(streamId)).isTrue();
        int newTableId = streams.get(1).getTable().id();
        assertThat(loadState().getDeferredTruncations().findTruncation(streamId, newTableId))
                .isNotNull();
        ranges.deliverAll();
        assertThat(loadState().getSchema().isTruncationDeferred(streamId)).isFalse();
        assertThat(loadState().getDeferredTruncations().findTruncation(streamId, newTableId))
                .isNull();
    }

    private RangeState loadState() {
        return RangeState.load(ranges.getRange(1).baseStore, TestRange.KEYSPACE);
    }

    private PartitionWrite setNote(int range, String note) {
        TestStream stream = streams.get(range);
        return new PartitionWrite(
                stream.getTable().id(),
                stream.getSchema().version(),
                ScriptedRanges.getPartitionKey(range),
                List.of(TestRange.update(1, TestRange.NOTE, note)),
                WriteTimestamp.NONE,
                false);
    }
}
