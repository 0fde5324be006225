package io.rangeview.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rangeview.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Different CQL values must give different Connect values, or two rows would share a record key. */
final class ValueConverterTest {
    @Test
    void keepsAnIpv4MappedAddressApartFromItsIpv4Address() {
        assertThat(convertValue(DataTypes.INET, "c0000207")).isEqualTo("192.0.2.7");
        assertThat(convertValue(DataTypes.INET, "00000000000000000000ffffc0000207"))
                .isEqualTo("::ffff:192.0.2.7");
        assertThat(convertValue(DataTypes.INET, "20010db8000000000000000000000001"))
                .isEqualTo("2001:db8:0:0:0:0:0:1");
    }

    @Test
    void keepsAZeroLengthValueApartFromNullAndZero() {
        assertThat(convertValue(DataTypes.UUID, "")).isEqualTo("");
        assertThat(convertValue(DataTypes.INET, "")).isEqualTo("");
        assertThat(convertValue(DataTypes.DURATION, "")).isEqualTo("");
        assertThat(convertValue(DataTypes.DURATION, "000000")).isEqualTo("0s");
    }

    /** A record's key names such a column, and its value does not. */
    @Test
    @ExpectedFailure(message = "[zero-length timestamp]")
    void keepsAZeroLengthTimestampApartFromNull() {
        assertThat(convertValue(DataTypes.TIMESTAMP, ""))
                .as("zero-length timestamp")
                .isNotNull();
    }

    private static Object convertValue(DataType type, String hex) {
        return ValueConverter.createConverter(type)
                .convertValue(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
    }
}
