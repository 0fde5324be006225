package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ErrorMessagesTest {
    private final ErrorMessages messages = new ErrorMessages();

    @Test
    void groupsMessagesThatDifferOnlyInNumbersAndReportsEachOnceOnOneLine() {
        messages.recordMessage("no\nleader");
        messages.recordMessage("range 7 is overloaded");
        messages.recordMessage("range 12 is overloaded");

        assertThat(messages.takeMostFrequent()).containsExactly("2 x range 12 is overloaded", "1 x no leader");
        assertThat(messages.takeMostFrequent()).isEmpty();
    }
}
