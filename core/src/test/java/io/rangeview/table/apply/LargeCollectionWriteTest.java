package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.LABELS;
import static io.rangeview.table.apply.ExtendedRange.encodeTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ElementUpdate;
import io.rangeview.testing.ExpectedFailure;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The other requests of a range wait while it applies a write, so the work of an append must not grow with its collection. */
final class LargeCollectionWriteTest {
    @Test
    @ExpectedFailure(message = "[bytes that one append stores]")
    void appendDoesNotRewriteItsCollection() {
        long smallByteCount = measureAppendBytes(100);

        assertThat(measureAppendBytes(100_000))
                .as("bytes that one append stores")
                .isLessThan(10 * smallByteCount);
    }

    private static long measureAppendBytes(int elementCount) {
        ExtendedRange range = new ExtendedRange();
        String[] labels =
                IntStream.range(0, elementCount).mapToObj("%06d"::formatted).toArray(String[]::new);
        assertThat(range.write(ExtendedRange.assign(1, LABELS, encodeTexts(labels)))
                        .failure())
                .isNull();
        AtomicLong byteCount = new AtomicLong();
        range.range.baseStore.setWriteListener(writes -> byteCount.addAndGet(writes.getByteCount()));

        var append = ExtendedRange.updateElements(1, LABELS, ElementUpdate.Kind.ADD, null, encodeTexts("new"));
        assertThat(range.write(append).failure()).isNull();
        return byteCount.get();
    }
}
