package io.rangeview.query.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JsonRowLimitTest {
    private static final long HEAP_BYTES = 12_000_000;

    @Test
    void refusesOnlyARowWhoseEscapesExceedItsShareOfTheHeap() {
        assertThat(encodeText("a".repeat(500_000))).hasSize(500_000 + "{\"note\": \"\"}".length());
        assertThatThrownBy(() -> encodeText("\1".repeat(500_000))).hasMessageContaining("the length of a JSON text");
    }

    @Test
    @ExpectedFailure(message = "[refusal of two bytes for each character]")
    void refusesAShorterRowOutsideLatin1() {
        assertThat(catchThrowable(() -> encodeText("€" + "a".repeat(900_000))))
                .as("refusal of two bytes for each character")
                .isNotNull();
    }

    private static byte[] encodeText(String text) {
        return JsonEncoder.encodeRow(
                List.of("note"), List.of(ScalarType.TEXT), List.of(Values.encodeText(text)), HEAP_BYTES);
    }
}
