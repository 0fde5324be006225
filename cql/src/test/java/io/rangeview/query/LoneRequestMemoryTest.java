package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A request that is alone in its account may exceed that account's limit, but only while the heap has room. */
final class LoneRequestMemoryTest {
    private static final int ROOT_BYTES = 120 << 20;
    private static final int MEBIBYTE = 1 << 20;

    /** That is the root of a node with {@code memory: 512m}. */
    private final MemoryAccounts memory = new MemoryAccounts(ROOT_BYTES, 1);

    /** {@code Overloaded} asks for a retry, which can never succeed. */
    @Test
    @ExpectedFailure(message = "[failure of the lone read]")
    void unpagedResultWithinTheLimitIsNotOverloadedOnAnIdleNode() {
        assertThat(catchThrowable(this::readLargeResult))
                .as("failure of the lone read")
                .isNull();
    }

    @Test
    void unpagedResultIsRefusedBesideALargeEntry() {
        memory.getAccount(MemoryUse.LARGE_ENTRIES).addBytes(80 * MEBIBYTE);

        assertThatThrownBy(this::readLargeResult)
                .isInstanceOfSatisfying(
                        QueryException.class,
                        refusal -> assertThat(refusal.getKind()).isEqualTo(QueryException.Kind.OVERLOADED));
    }

    /** An apply and two reads within their limits already take nearly all of that node's heap of 214 MiB. */
    @Test
    void largeReplyIsNotAdmittedWhileOtherLoneRequestsExceedTheRoot() {
        memory.getAccount(MemoryUse.LARGE_ENTRIES).addBytes(80 * MEBIBYTE);
        memory.getAccount(MemoryUse.PARTITION_READS, 0).addBytes(4 * 14 * MEBIBYTE);
        memory.getAccount(MemoryUse.SCAN_READS, 0).addBytes(4 * 14 * MEBIBYTE);

        Runnable release = new ResultMemory(memory).createRequestAccount().admitReply(12 * MEBIBYTE);

        assertThat(release).as("reservation for a further large reply").isNull();
    }

    private void readLargeResult() {
        QueryFixture fixture = new QueryFixture("CREATE TABLE scans (id int PRIMARY KEY, image blob)");
        for (int id = 0; id < 45; id++) {
            fixture.executeQuery(
                    "INSERT INTO scans (id, image) VALUES (?, ?)",
                    QueryFixture.bindValues(Values.encodeInt(id), new byte[MEBIBYTE]));
        }
        var processor = new QueryProcessor(fixture.database, List.of(), true, fixture, memory, Runnable::run);
        fixture.waitForResult(processor.executeQuery("SELECT * FROM scans", QueryOptions.DEFAULT, fixture.client));
    }
}
