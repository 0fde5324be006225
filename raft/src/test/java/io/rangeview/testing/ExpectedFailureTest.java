package io.rangeview.testing;

import static io.rangeview.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(message = "[returned rows]")
    void failureWithExpectedMessagePasses() {
        assertThat(List.of()).as("returned rows").hasSize(1);
    }

    @Test
    void failureWithOtherMessageIsRethrown() {
        assertThatThrownBy(() -> requireFailure(() -> fail("no leader"), "returned rows"))
                .hasMessage("no leader");
    }

    @Test
    void passingTestFails() {
        assertThatThrownBy(() -> requireFailure(() -> {}, "returned rows")).hasMessageStartingWith("The test passed");
    }

    @Test
    void blankMessageIsRefused() {
        assertThatThrownBy(() -> requireFailure(() -> fail("no leader"), " "))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
