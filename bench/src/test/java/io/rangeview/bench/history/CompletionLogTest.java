package io.rangeview.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CompletionLogTest {
    @Test
    void discardsOnlyEntriesOlderThanRetention() {
        CompletionLog log = new CompletionLog();
        int entryCount = 400_000;
        long position = CompletionLog.NO_POSITION;
        for (int millis = 1; millis <= entryCount; millis++) {
            position = log.append(TimeUnit.MILLISECONDS.toNanos(millis), position);
        }
        long retentionStartNanos = TimeUnit.MILLISECONDS.toNanos(entryCount) - CompletionLog.RETENTION.toNanos();

        assertThat(log.countEntriesAfter(position, retentionStartNanos)).isEqualTo(CompletionLog.RETENTION.toMillis());
        assertThat(log.countEntriesAfter(position, 0)).isLessThan(entryCount / 2);
    }
}
