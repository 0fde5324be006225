package io.rangeview.storage.range;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One range is large, and the mean range is small. */
final class SkewedRangeExtractionTest {
    private static final RangeLayout LAYOUT = new RangeLayout(256);

    @Test
    void largeRangeGetsItsOwnFiles(@TempDir Path directory) {
        try (RangeFixture node = new RangeFixture(directory)) {
            WriteSet states = new WriteSet();
            for (int range = LAYOUT.rangeCount() / 4; range < LAYOUT.rangeCount(); range++) {
                byte[] key = new ByteWriter()
                        .writeLong(LAYOUT.getFirstToken(range) ^ Long.MIN_VALUE)
                        .writeLong(LAYOUT.getLastToken(range) ^ Long.MIN_VALUE)
                        .writeByte(0)
                        .toByteArray();
                states.put(Family.STATE, key, new byte[1]);
            }
            node.write(states);

            node.extractRanges(0);

            node.assertRecords(node.getStores());
        }
    }
}
