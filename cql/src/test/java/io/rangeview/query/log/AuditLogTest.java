package io.rangeview.query.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private final CapturedLog log = new CapturedLog();
    private long nowNanos;
    private final AuditLog auditLog = new AuditLog("cql", new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMicros() {
            return 0;
        }
    });

    @AfterEach
    void closeLog() {
        log.close();
    }

    @Test
    void throttlesTheRefusalsOfOneAddressAndReportsTheirCount() {
        for (int index = 0; index < 100; index++) {
            auditLog.logFailedLogin("app", "10.0.0.1");
        }
        assertThat(log.drainMessages()).hasSize(20);

        auditLog.logFailedLogin("other", "10.0.0.2");
        nowNanos += TimeUnit.SECONDS.toNanos(5);
        auditLog.logFailedLogin("app", "10.0.0.1");
        auditLog.logFailedLogin("app", "10.0.0.1");

        assertThat(log.drainMessages())
                .containsExactly(
                        "event=login_failed port=cql role=\"other\" client=10.0.0.2",
                        "event=login_failed port=cql role=\"app\" client=10.0.0.1 suppressed=80");
    }

    @Test
    void logsEveryChange() {
        for (int index = 0; index < 100; index++) {
            auditLog.logChange("app", "10.0.0.1", "TRUNCATE shop.items", "ok");
        }
        assertThat(log.drainMessages()).hasSize(100);
    }

    @Test
    void escapesAndTruncatesTheTextOfClients() {
        auditLog.logChange("a\" b\\\n\033" + Character.toString(0x2028), "10.0.0.1", "x".repeat(5000), "ok");

        assertThat(log.drainMessages())
                .containsExactly(
                        "event=change port=cql role=\"a\\\" b\\\\\\u000a\\u001b\\u2028\" client=10.0.0.1 outcome=ok request=\""
                                + "x".repeat(2000) + "...\"");
    }
}
