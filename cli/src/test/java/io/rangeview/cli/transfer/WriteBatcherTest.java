package io.rangeview.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each write is sent by itself, so no session is needed. */
class WriteBatcherTest {
    private final WriteBatcher batcher = new WriteBatcher(new RetryingSession(null, Duration.ZERO), 1);
    private final List<Attempt> attempts = new ArrayList<>();

    private record Attempt(String writeName, long timestampMicros, CompletableFuture<AsyncResultSet> result) {}

    @Test
    void repeatsTheLaterWritesOfAFailedWritesKeyWithRisingTimestamps() {
        List<CompletableFuture<?>> writes = List.of(addWrite(1, "first"), addWrite(1, "second"), addWrite(2, "other"));

        completeAttempt(1);
        completeAttempt(2);
        attempts.getFirst().result().completeExceptionally(new DriverTimeoutException("injected"));
        completeAttempt(3);
        assertThat(writes.get(1)).isNotDone();
        completeAttempt(4);

        assertThat(attempts)
                .extracting(Attempt::writeName)
                .containsExactly("first", "second", "other", "first", "second");
        assertThat(attempts).extracting(Attempt::timestampMicros).isSorted().doesNotHaveDuplicates();
        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    @Test
    void completesTheWriteThatFollowsARefusedOne() {
        CompletableFuture<?> refusedWrite = addWrite(1, "refused");
        CompletableFuture<?> validWrite = addWrite(1, "valid");
        var refusal = new InvalidQueryException(null, "injected");

        attempts.get(0).result().completeExceptionally(refusal);
        completeAttempt(1);
        attempts.get(2).result().completeExceptionally(refusal);
        completeAttempt(3);

        assertThat(refusedWrite.exceptionNow()).isSameAs(refusal);
        assertThat(validWrite).isCompleted();
    }

    private CompletableFuture<?> addWrite(int key, String name) {
        List<ByteBuffer> encodedKey = List.of(ByteBuffer.wrap(new byte[] {(byte) key}));
        return batcher.addOrderedWrite(new WriteBatcher.Write(encodedKey, List.of(), timestampMicros -> {
            attempts.add(new Attempt(name, timestampMicros, new CompletableFuture<>()));
            return attempts.getLast().result();
        }));
    }

    private void completeAttempt(int index) {
        attempts.get(index).result().complete(null);
    }
}
