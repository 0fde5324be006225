package io.rangeview.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.table.changelog.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteSequencerTest {
    private static final int RANGE_COUNT = 3;

    private record UnfinishedWrite(int range, long sequence, Call.Operation operation) {}

    @Test
    void eachAttemptStatesTheLowestUnfinishedWriteOfItsRange() {
        var sequencer = new WriteSequencer(7, RANGE_COUNT);
        var random = new SplittableRandom(1);
        long[] nextSequences = new long[RANGE_COUNT];
        List<UnfinishedWrite> writes = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            int range = random.nextInt(RANGE_COUNT);
            var request = new WriteRequest<>(
                    1,
                    new EncodedWrite(WriteKind.PLAIN, 1, new byte[0]),
                    null,
                    0,
                    _ -> true,
                    new CompletableFuture<>());
            var write = new UnfinishedWrite(range, nextSequences[range]++, sequencer.createOperation(range, request));
            writes.add(write);
            long expectedLowest = writes.stream()
                    .filter(other -> other.range() == range)
                    .findFirst()
                    .orElseThrow()
                    .sequence();

            assertThat(((RangeRequest.Write) write.operation().createRequest(false)).id())
                    .isEqualTo(new WriteId(7, write.sequence(), expectedLowest, 0));

            while (!writes.isEmpty() && random.nextInt(100) < (step / 500 % 2 == 0 ? 40 : 60)) {
                writes.remove(random.nextInt(writes.size())).operation().complete(null);
            }
        }
    }
}
