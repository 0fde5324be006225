package io.rangeview.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonBufferTest {
    @ParameterizedTest
    @ValueSource(
            longs = {
                Long.MIN_VALUE,
                -400_000_000_000_000L,
                -62_167_219_200_001L,
                -62_000_000_000_000L,
                -1,
                0,
                10,
                1000,
                60_000,
                1_799_502_755_441L,
                253_402_300_800_000L,
                Long.MAX_VALUE
            })
    void formatsTimestampsAndIntegersLikeTheJdk(long number) throws IOException {
        byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(number).array();

        assertThat(formatValue(value, DataTypes.TIMESTAMP)).isEqualTo("\"" + Instant.ofEpochMilli(number) + '"');
        assertThat(formatValue(value, DataTypes.BIGINT)).isEqualTo(Long.toString(number));
    }

    @Test
    void distinguishesZeroLengthValuesFromNull() throws IOException {
        assertThat(formatValue(new byte[0], DataTypes.INT)).isEqualTo("\"0x\"");
        assertThat(formatValue(new byte[0], DataTypes.TIMESTAMP)).isEqualTo("\"0x\"");
        assertThat(formatValue(null, DataTypes.INT)).isEqualTo("null");
    }

    @Test
    void escapesEveryCharacterThatJsonRequires() throws IOException {
        for (char character = 0; character < 300; character++) {
            String text = "a".repeat(40) + character;
            assertThat(formatValue(text.getBytes(UTF_8), DataTypes.TEXT))
                    .isEqualTo('"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"');
        }
    }

    private static String formatValue(byte[] value, DataType type) throws IOException {
        var buffer = new JsonBuffer();
        var output = new ByteArrayOutputStream();
        buffer.appendValue(value, type);
        buffer.drainTo(output);
        return output.toString(UTF_8);
    }
}
