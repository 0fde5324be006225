package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.runtime.Clock;
import io.rangeview.schema.Values;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.replica.LargeEntryPermits;
import io.rangeview.testing.ExpectedFailure;
import java.util.ArrayList;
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
    void unpagedResultWithinTheLimitIsNotOverloadedOnAnIdleNode() {
        assertThat(catchThrowable(this::readLargeResult))
                .as("failure of the lone read")
                .isNull();
    }

    @Test
    void unpagedResultThatNoIdleNodeOfThisSizeHoldsIsInvalid() {
        assertThatThrownBy(() -> readResult(60))
                .hasMessageContaining("the limit of this node's memory setting")
                .isInstanceOfSatisfying(
                        QueryException.class,
                        refusal -> assertThat(refusal.getKind()).isEqualTo(QueryException.Kind.INVALID));
        assertThat(memory.sumUsedBytes(MemoryUse.LARGE_RESULTS)).isZero();
    }

    @Test
    void unpagedResultIsRefusedBesideAnUnsentOne() {
        memory.getAccount(MemoryUse.UNSENT_RESULTS).addBytes(53 * MEBIBYTE);

        assertThatThrownBy(() -> readResult(22)).hasMessageContaining("no memory left");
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

    @Test
    @ExpectedFailure(message = "[bytes of the read and the entry]")
    void largeEntryThatStartsDuringALargeReadFitsTheRoot() {
        assertThat(memory.tryReserveWithOverdraft(
                        memory.getAccount(MemoryUse.PARTITION_READS, 0), 4 * 14 * MEBIBYTE, 0))
                .isTrue();

        long usedBytes = new LargeEntryPermits(memory.getAccount(MemoryUse.LARGE_ENTRIES)).runTask(permitAcquirer -> {
            permitAcquirer.accept(ApplyBudget.MAX_WRITE_BYTES);
            return memory.sumUsedBytes(MemoryUse.PARTITION_READS) + memory.sumUsedBytes(MemoryUse.LARGE_ENTRIES);
        });

        assertThat(usedBytes).as("bytes of the read and the entry").isLessThanOrEqualTo(ROOT_BYTES);
    }

    /** The scan reads the clock after each row, which lets the test sample the accounts during the decoding. */
    @Test
    void largeReadIsNotAdmittedWhileALargeRowIsDecoded() {
        QueryFixture fixture = new QueryFixture("CREATE TABLE scans (id int PRIMARY KEY, a blob, b blob)");
        for (String column : List.of("a", "b")) {
            fixture.executeQuery(
                    "UPDATE scans SET " + column + " = ? WHERE id = 0",
                    QueryFixture.bindValues(new byte[6 * MEBIBYTE]));
        }
        List<Boolean> admissions = new ArrayList<>();
        Clock samplingClock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                admissions.add(memory.allowsOverdraft(4 * 14 * MEBIBYTE, 0));
                return fixture.getMonotonicNanos();
            }

            @Override
            public long getWallClockMicros() {
                return fixture.getWallClockMicros();
            }
        };
        var processor = new QueryProcessor(fixture.database, List.of(), true, samplingClock, memory, Runnable::run);

        fixture.waitForResult(processor.executeQuery(
                "SELECT JSON id FROM scans WHERE a > 0x00 AND b > 0x00 ALLOW FILTERING",
                QueryOptions.DEFAULT.withPage(10, null),
                fixture.client));

        assertThat(admissions).as("admissions of another large read").contains(false);
        assertThat(memory.sumUsedBytes(MemoryUse.DECODED_REPLIES)).isZero();
    }

    private void readLargeResult() {
        readResult(45);
    }

    private void readResult(int mebibyteCount) {
        QueryFixture fixture = new QueryFixture("CREATE TABLE scans (id int PRIMARY KEY, image blob)");
        for (int id = 0; id < mebibyteCount; id++) {
            fixture.executeQuery(
                    "INSERT INTO scans (id, image) VALUES (?, ?)",
                    QueryFixture.bindValues(Values.encodeInt(id), new byte[MEBIBYTE]));
        }
        var processor = new QueryProcessor(fixture.database, List.of(), true, fixture, memory, Runnable::run);
        fixture.waitForResult(processor.executeQuery("SELECT * FROM scans", QueryOptions.DEFAULT, fixture.client));
    }
}
