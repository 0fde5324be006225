package io.rangeview.simulation.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LedgerHistoryTest {
    private static final long SECOND = 1_000_000_000;

    private final AccountHistory accounts = new AccountHistory();

    @Test
    void rejectsABatchThatIsPartialOrRepeated() {
        accounts.addAppend(List.of(0, 1), null, Ledger.NONE, 0);

        accounts.check(List.of());
        accounts.check(List.of(createRow(0, 0), createRow(1, 0)));
        assertThatThrownBy(() -> accounts.check(List.of(createRow(0, 0)))).hasMessageContaining("is in only 1");
        assertThatThrownBy(() -> accounts.check(List.of(createRow(0, 0), createRow(1, 0, 0))))
                .hasMessageContaining("applied twice");
    }

    @Test
    void rejectsTwoConditionalWritesThatExpectedTheSameHead() {
        accounts.addAppend(List.of(0), Ledger.NONE, Ledger.NONE, 0);
        accounts.addAppend(List.of(0), Ledger.NONE, Ledger.NONE, 0);

        assertThatThrownBy(() -> accounts.check(List.of(createRow(0, 0, 1))))
                .hasMessageContaining("applied after write 0");
    }

    @Test
    void rejectsAReadThatMissesAnAcknowledgedWrite() {
        accounts.addAppend(List.of(0), null, Ledger.NONE, 0).request().complete(ModelWrite.Outcome.APPLIED, 1);
        accounts.addAbsence(0, 2, 3, "a read");

        assertThatThrownBy(() -> accounts.check(List.of(createRow(0, 0)))).hasMessageContaining("misses");
    }

    @ParameterizedTest
    @CsvSource({"true, 6", "false, 5"})
    void rejectsALeaseThatExpiresLateOrEarlyUnlessAClockWasWrong(boolean isPresent, long readSeconds) {
        LeaseHistory leases = new LeaseHistory();
        leases.addWrite(0, 5, SECOND * 3 / 2).complete(ModelWrite.Outcome.APPLIED, SECOND * 3 / 2);
        leases.addRead(0, isPresent, 0, readSeconds * SECOND, readSeconds * SECOND, SECOND, "a read");
        leases.check();

        leases.addRead(0, isPresent, 0, readSeconds * SECOND, readSeconds * SECOND, 0, "a read");

        assertThatThrownBy(leases::check).hasMessageContaining("contradicts");
    }

    private static LedgerRow createRow(int account, Integer... entries) {
        return new LedgerRow(account, 0, entries[entries.length - 1], List.of(entries), Ledger.NONE);
    }
}
