package io.rangeview.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyFormatterTest {
    @ParameterizedTest
    @CsvSource(quoteCharacter = '"', textBlock = """
            DATE,      80000001,         '1970-01-02'
            TIMESTAMP, 00000000000003e8, '1970-01-01T00:00:01.000Z'
            INET,      0a000001,         '10.0.0.1'
            DECIMAL,   000000020096,     1.50
            VARINT,    ff,               -1
            BOOLEAN,   01,               true
            INT,       "",               0x
            """)
    void formatsScalarsAsLiterals(ScalarType type, String hexValue, String expectedLiteral) {
        assertThat(formatRestriction(type, HexFormat.of().parseHex(hexValue))).isEqualTo("k = " + expectedLiteral);
    }

    @Test
    void formatsLongTextInNestedValuesWhole() {
        String text = "x".repeat(500);
        CqlType type = new TupleType(
                List.of(CollectionType.ofMap(ScalarType.INT, ScalarType.TEXT).toFrozen(), ScalarType.INT));
        byte[] map = Values.encodeMap(List.of(Values.encodeInt(1), Values.encodeText(text)));

        assertThat(formatRestriction(type, Values.encodeFields(Arrays.asList(map, null))))
                .isEqualTo("k = ({1: '" + text + "'}, null)");
    }

    private static String formatRestriction(CqlType type, byte[] value) {
        return KeyFormatter.formatRestriction(new Column(1, "k", type, ColumnKind.PARTITION_KEY, false), value);
    }
}
