package io.rangeview.table.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StampTableTest {
    /** A step of 1,024 gives all stamps the same bit in the filter. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1_000, 1_024, -7})
    void writesEachOfManyStampsOnce(long stepMicros) {
        List<Stamp> stamps = LongStream.range(0, 30)
                .mapToObj(index -> new Stamp(index * stepMicros, 5, 0, false))
                .toList();
        var encoder = new StampWriter();
        var writer = new ByteWriter();
        stamps.forEach(stamp -> encoder.writeStamp(stamp, writer));
        int firstPassByteCount = writer.getLength();
        stamps.forEach(stamp -> encoder.writeStamp(stamp, writer));
        assertThat(writer.getLength() - firstPassByteCount).isEqualTo(stamps.size());

        var decoder = new StampTable();
        var reader = new ByteReader(writer.toByteArray());
        for (int index = 0; index < 2 * stamps.size(); index++) {
            assertThat(decoder.readStamp(reader)).isEqualTo(stamps.get(index % stamps.size()));
        }
    }
}
