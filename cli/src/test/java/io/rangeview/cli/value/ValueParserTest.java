package io.rangeview.cli.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.metadata.schema.parsing.DataTypeCqlNameParser;
import com.datastax.oss.driver.internal.core.type.UserDefinedTypeBuilder;
import io.rangeview.cli.value.Notation.DateOrder;
import io.rangeview.schema.DurationValue;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueParserTest {
    private final ValueParser parser = new ValueParser(Notation.DEFAULT);
    private final ValueFormatter formatter = new ValueFormatter();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp        | 0x         | ``
            tuple<int, text> | 0x         | ``
            list<int>        | ["0x"]     | 0000000100000000
            map<int, text>   | {"0x":""}  | 000000010000000000000000
            text             | 0x         | 3078
            """)
    void keepsZeroLengthValues(String typeName, String text, String expectedHex) {
        DataType type = parseType(typeName);
        byte[] value = HexFormat.of().parseHex(expectedHex);

        assertThat(formatter.formatText(value, type)).isEqualTo(text);
        assertThat(parser.parseText(text, type)).isEqualTo(value);
    }

    /** The driver's codec is the independent decoder. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int       | +12                              | 12
            int       | ` 12 `                           | 12
            int       | 12.0                             | 12
            int       | 1,234,567                        | 1234567
            int       | 12 000                           | 12000
            tinyint   | \u2212128                        | -128
            varint    | -123456789012345678901234567890  | -123456789012345678901234567890
            decimal   | 1.50                             | 1.50
            decimal   | 1.234,50                         | 1234.50
            decimal   | 1,234.50                         | 1234.50
            decimal   | 18 000,125                       | 18000.125
            decimal   | 1\u00a0234\u00a0567,890          | 1234567.890
            decimal   | 1'234,567                        | 1234.567
            decimal   | 1 234.567                        | 1234.567
            decimal   | 0,125                            | 0.125
            double    | 1.234                            | 1.234
            double    | -0.0                             | -0.0
            double    | 1,5E+03                          | 1500.0
            float     | -inf                             | -Infinity
            boolean   | TRUE                             | true
            boolean   | no                               | false
            blob      | 0xCAFE                           | 0xcafe
            inet      | ::1                              | '0:0:0:0:0:0:0:1'
            date      | 2030/5/6                         | '2030-05-06'
            date      | 06.05.2030                       | '2030-05-06'
            date      | 25/12/2030                       | '2030-12-25'
            date      | 12/25/2030                       | '2030-12-25'
            date      | 6-May-2030                       | '2030-05-06'
            date      | Monday, May 6, 2030              | '2030-05-06'
            date      | 2030-05-06 00:00:00              | '2030-05-06'
            time      | 12:08 AM                         | '00:08:00.000000000'
            duration  | P1DT12H                          | 1d12h
            int       | NULL                             | NULL
            text      | NULL                             | 'NULL'
            list<int> | [3, "1"]                         | [3,1]
            map<int, text>  | {"1": "it's"}              | {1:'it''s'}
            tuple<int, text> | [null, 7]                 | (NULL,'7')
            list<text> | ['it''s', '']                   | ['it''s','']
            map<int, text>  | {-1: 'a'}                  | {-1:'a'}
            tuple<int, text> | (1, 'a')                  | (1,'a')
            address   | {street: 'a', zip: null}         | {street:'a',zip:NULL}
            address   | {"Zip": 1, "street": ""}         | {street:'',zip:1}
            """)
    void parsesCommonSpellings(String typeName, String text, String expectedLiteral) {
        DataType type = parseType(typeName);
        byte[] value = parser.parseText(text, type);
        TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(type);
        Object decoded = value == null ? null : codec.decode(ByteBuffer.wrap(value), ProtocolVersion.V4);
        assertThat(codec.format(decoded)).isEqualTo(expectedLiteral);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2030-05-06 07:08:09.123000+0000 | 2030-05-06T07:08:09.123Z
            2030-05-06T09:08:09+02:00       | 2030-05-06T07:08:09Z
            2030-05-06 07:08:09 UTC         | 2030-05-06T07:08:09Z
            5/16/2030 7:08 PM               | 2030-05-16T19:08:00Z
            2030-05-06                      | 2030-05-06T00:00:00Z
            1904281689000                   | 2030-05-06T07:08:09Z
            """)
    void parsesTimestamps(String text, String expectedText) {
        assertThat(convertText(parser, text, DataTypes.TIMESTAMP)).isEqualTo(expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int       | 1.234                | --decimal-separator
            double    | 1,234                | --decimal-separator
            int       | 18 000,125           | fraction
            int       | 1,234 567            | expected a number
            int       | 1.5                  | fraction
            int       | 1e-999999999         | fraction
            bigint    | 1.23457E+15          | last digits
            tinyint   | 128                  | out of range
            float     | 1e39                 | out of range
            double    | 1d                   | expected a number
            double    | 1,23,4               | expected a number
            date      | 01/02/2030           | --date-order
            date      | 01/02/30             | four-digit year
            date      | 47609                | expected a date
            date      | 2030-02-30           | FEBRUARY 30
            date      | 2030-05-06 07:08     | time of day
            timestamp | 1904281689           | expected a date
            timestamp | 2030-05-06 07:08 CST | CST
            uuid      | 1-1-1-1-1            | groups of 8
            inet      | 1.5                  | IPv4 or IPv6
            blob      | cafe                 | 0x
            list<int> | [1, null]            | cannot hold null
            list<int> | [[1]]                | got an array
            list<int> | [1] [2]              | more than one
            list<text> | ["\\ud800"]         | unpaired surrogate
            tuple<int, text> | [1, "a", 2]   | at most 2
            address   | {"town": "x"}        | no field 'town'
            """)
    void refusesInvalidAndAmbiguousText(String typeName, String text, String expectedCause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser.parseText(text, parseType(typeName)))
                .withMessageContaining(expectedCause);
    }

    @Test
    void keepsTheSourceTextOfUnquotedTextInACqlLiteral() {
        assertThat(convertText(parser, "{40H,'40h',40h,0xAB,TRUE,1.5E3,01.50}", DataTypes.listOf(DataTypes.TEXT)))
                .isEqualTo("[\"40H\",\"40h\",\"40h\",\"0xAB\",\"TRUE\",\"1.5E3\",\"01.50\"]");
        assertThat(convertText(parser, "{Oslo: TRUE}", DataTypes.mapOf(DataTypes.TEXT, DataTypes.BOOLEAN)))
                .isEqualTo("{\"Oslo\":true}");
        assertThat(convertText(parser, "[40H]", DataTypes.listOf(DataTypes.DURATION)))
                .isEqualTo("[\"40h\"]");
    }

    @Test
    void readsEachUnquotedTokenByTheTypeOfItsField() {
        DataType dock = new UserDefinedTypeBuilder("k", "dock")
                .withField(CqlIdentifier.fromInternal("Gate"), DataTypes.INT)
                .withField("gate", DataTypes.DOUBLE)
                .withField("name", DataTypes.TEXT)
                .build();

        assertThat(parser.parseText("{Gate: 01.50, \"Gate\": 2, NAME: 01.50}", dock))
                .isEqualTo(parser.parseText("{\"gate\": 1.5, \"Gate\": 2, \"name\": \"01.50\"}", dock));
        assertThat(convertText(parser, "(1, 01.50)", parseType("tuple<int, text>")))
                .isEqualTo("[1,\"01.50\"]");
    }

    @Test
    void rejectsAFieldThatTwoSpellingsName() {
        DataType dock = new UserDefinedTypeBuilder("k", "dock")
                .withField("name", DataTypes.TEXT)
                .build();

        assertThatThrownBy(() -> parser.parseText("{name: 'y', \"Name\": 'z'}", dock))
                .hasMessageContaining("twice");
    }

    @Test
    void rejectsAnIntegerWithTrailingZerosThatADoubleKeyWouldRound() {
        assertThatThrownBy(() -> parser.parseText(
                        "{123456789012345680000, 123456789012345683968}", DataTypes.setOf(DataTypes.DOUBLE)))
                .hasMessageContaining("distinct keys");
    }

    @Test
    void keepsTheSourceTextOfKeysThatResembleNanOrNull() {
        assertThat(convertText(parser, "{a: NAN, Nan: 2, Null: 1}", DataTypes.mapOf(DataTypes.TEXT, DataTypes.DOUBLE)))
                .isEqualTo("{\"a\":\"NaN\",\"Nan\":2.0,\"Null\":1.0}");
    }

    @ParameterizedTest
    @CsvSource({
        "float, 16777217, 16777216",
        "float, 1073741820, 1073741824",
        "double, 9007199254740993, 123456789012345683968",
        "double, 123456789012345680000, 123456789012345680000.0"
    })
    void rejectsAnIntegerThatAFloatingPointKeyWouldRound(String typeName, String roundedText, String validText) {
        DataType type = parseType(typeName);
        ValueParser keyParser = parser.selectParser(true);

        assertThatThrownBy(() -> keyParser.parseText(roundedText, type)).hasMessageContaining("distinct keys");
        assertThat(parser.parseText(roundedText, type)).isNotEmpty();
        assertThat(keyParser.parseText(validText, type)).isEqualTo(parser.parseText(validText, type));
    }

    @Test
    void rejectsMicrosecondsInSetElementsAndMapKeys() {
        String literal = "'2030-05-06 07:08:09.123700'";

        assertThatThrownBy(() -> parser.parseText("{" + literal + "}", DataTypes.setOf(DataTypes.TIMESTAMP)))
                .hasMessageContaining("--truncate-key-timestamps");
        assertThatThrownBy(() ->
                        parser.parseText("{" + literal + ": 1}", DataTypes.mapOf(DataTypes.TIMESTAMP, DataTypes.INT)))
                .hasMessageContaining("--truncate-key-timestamps");
        assertThat(convertText(parser, "[" + literal + "]", DataTypes.listOf(DataTypes.TIMESTAMP)))
                .isEqualTo("[\"2030-05-06T07:08:09.123Z\"]");
    }

    @ParameterizedTest
    @CsvSource({
        "203005060705, yyyyMMddHHmm",
        "250520300705, ddMMyyyyHHmm",
        "122520300705, MMddyyyyHHmm",
        "300506070559, a two-digit year",
        "991231235959, a two-digit year",
        "20300506070559, yyyyMMddHHmmss",
        "20300506, yyyyMMdd",
        "1904281500, epoch-seconds"
    })
    void refusesDigitsThatMayBeAnotherTime(String text, String expectedAlternative) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser.parseText(text, DataTypes.TIMESTAMP))
                .withMessageContainingAll(expectedAlternative, "--timestamp-format");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser.parseText("[" + text + "]", DataTypes.listOf(DataTypes.TIMESTAMP)));
    }

    @ParameterizedTest
    @CsvSource({
        "946684800000, 2000-01-01T00:00:00Z",
        "-203005060705, 1963-07-27T09:42:19.295Z",
        "1904281500123, 2030-05-06T07:05:00.123Z"
    })
    void readsUnambiguousMilliseconds(String text, String expectedTime) {
        assertThat(convertText(parser, text, DataTypes.TIMESTAMP)).isEqualTo(expectedTime);
    }

    @ParameterizedTest
    @CsvSource({
        "yyyyMMddHHmm, 203005060705, 2030-05-06T05:05:00Z",
        "yyyyMMddHHmm, 20300506, 2030-05-05T22:00:00Z",
        "yyyyMMddHHmm, 2030-05-06T07:05Z, 2030-05-06T07:05:00Z",
        "yyyyMMddHHmmss, 20300506070559, 2030-05-06T05:05:59Z",
        "yyyyMMddHHmmssSSS, 20300506070559123, 2030-05-06T05:05:59.123Z",
        "ddMMyyyyHHmm, 060520300705, 2030-05-06T05:05:00Z",
        "MMddyyyy, 05062030, 2030-05-05T22:00:00Z",
        "epoch-millis, 203005060705, 1976-06-07T14:17:40.705Z",
        "epoch-millis, 0, 1970-01-01T00:00:00Z",
        "epoch-seconds, 1904281500, 2030-05-06T07:05:00Z",
        "epoch-seconds, -1.25, 1969-12-31T23:59:58.750Z"
    })
    void readsNumbersInTheNamedTimestampFormat(String format, String text, String expectedTime) {
        ValueParser osloParser = createOsloParser(format);

        assertThat(convertText(osloParser, text, DataTypes.TIMESTAMP)).isEqualTo(expectedTime);
        assertThat(convertText(osloParser, "[\"" + text + "\"]", DataTypes.listOf(DataTypes.TIMESTAMP)))
                .contains(expectedTime);
    }

    @ParameterizedTest
    @CsvSource({
        "yyyyMMddHHmm, 1904281500123, 12 digits",
        "yyyyMMddHHmm, 203002300705, FEBRUARY 30",
        "yyyyMMddHHmm, 203010270230, clock change",
        "epoch-seconds, 1904281500123, years from 1970",
        "epoch-millis, 1904281500123456, years from 1970"
    })
    void refusesNumbersOutsideTheNamedTimestampFormat(String format, String text, String expectedCause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createOsloParser(format).parseText(text, DataTypes.TIMESTAMP))
                .withMessageContaining(expectedCause);
    }

    @Test
    void readsTheDateOfACompactTimestampFormat() {
        assertThat(convertText(createOsloParser("yyyyMMddHHmm"), "20300506", DataTypes.DATE))
                .isEqualTo("2030-05-06");
    }

    private static ValueParser createOsloParser(String timestampFormat) {
        return new ValueParser(new Notation(
                null,
                ZoneId.of("Europe/Oslo"),
                null,
                false,
                false,
                Notation.BlobFormat.HEX,
                TimestampFormat.parseFormat(timestampFormat)));
    }

    @Test
    void resolvesAmbiguityByTheNotation() {
        var german = new ValueParser(new Notation(DateOrder.DMY, ZoneId.of("Europe/Berlin"), ',', false));
        assertThat(convertText(german, "01/07/2030 12:00", DataTypes.TIMESTAMP)).isEqualTo("2030-07-01T10:00:00Z");
        assertThat(convertText(german, "1.234", DataTypes.DOUBLE)).isEqualTo("1234.0");
        assertThat(convertText(german, "[1.234]", DataTypes.listOf(DataTypes.DOUBLE)))
                .isEqualTo("[1.234]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> german.parseText("27/10/2030 02:30", DataTypes.TIMESTAMP))
                .withMessageContaining("clock change");
    }

    @Test
    void restoresRandomBitPatterns() {
        Map<DataType, Integer> lengths = Map.of(
                DataTypes.BIGINT,
                8,
                DataTypes.TIMESTAMP,
                8,
                DataTypes.DATE,
                4,
                DataTypes.FLOAT,
                4,
                DataTypes.DOUBLE,
                8,
                DataTypes.INET,
                16,
                DataTypes.UUID,
                16,
                DataTypes.DECIMAL,
                12);
        lengths.forEach((type, length) -> {
            var random = new Random(length);
            for (int iteration = 0; iteration < 2000; iteration++) {
                byte[] value = new byte[length];
                random.nextBytes(value);
                String text = formatter.formatText(value, type);
                assertThat(convertText(parser, text, type)).isEqualTo(text);
                if (!text.equals("NaN") && !type.equals(DataTypes.DECIMAL)) {
                    assertThat(parser.parseText(text, type)).as(text).isEqualTo(value);
                }
            }
        });
    }

    @Test
    void readsANumberInACqlLiteralWithADecimalPointInAnyNotation() {
        var commaParser = new ValueParser(new Notation(null, ZoneOffset.UTC, ',', false));

        assertThat(convertText(
                        commaParser,
                        "{'a': 1.125, 'b': 01.250, 'c': -0.0}",
                        DataTypes.mapOf(DataTypes.TEXT, DataTypes.DOUBLE)))
                .isEqualTo("{\"a\":1.125,\"b\":1.25,\"c\":-0.0}");
    }

    @Test
    void readsARegionWhoseNameStartsLikeAm() {
        assertThat(convertText(parser, "2030-05-06 17:08:09 America/New_York", DataTypes.TIMESTAMP))
                .isEqualTo("2030-05-06T21:08:09Z");
    }

    @Test
    void readsMapKeysByTheDecimalSeparator() {
        var commaParser = new ValueParser(new Notation(null, ZoneOffset.UTC, ',', false));
        DataType decimalMap = DataTypes.mapOf(DataTypes.DECIMAL, DataTypes.INT);

        assertThat(convertText(commaParser, "{\"1.250\":1,\"1,25\":2}", decimalMap))
                .isEqualTo("{\"1250\":1,\"1.25\":2}");
        assertThatThrownBy(() -> commaParser.parseText("{\"1.000\":1,\"1\":2}", decimalMap))
                .hasMessageContaining("map key 1.000 is ambiguous");
        assertThat(convertText(commaParser, "{\"1.125\":1,\"1.5\":2}", decimalMap))
                .isEqualTo("{\"1.125\":1,\"1.5\":2}");
        assertThat(convertText(parser, "{\"1.125\":1}", decimalMap)).isEqualTo("{\"1.125\":1}");
        assertThat(convertText(commaParser, "{\"1,500\":1}", decimalMap)).isEqualTo("{\"1.500\":1}");
        assertThat(convertText(commaParser, "{\"2.000\":1}", DataTypes.mapOf(DataTypes.INT, DataTypes.INT)))
                .isEqualTo("{\"2000\":1}");
        assertThatThrownBy(() -> parser.parseText("{\"1,500\":1}", decimalMap))
                .hasMessageContaining("--decimal-separator");
    }

    @Test
    void restoresTheMinimumDuration() {
        byte[] value = new DurationValue(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE).encodeValue();

        String text = formatter.formatText(value, DataTypes.DURATION);

        assertThat(text).isEqualTo("-178956970y8mo2147483648d2562047h47m16s854ms775us808ns");
        assertThat(parser.parseText(text, DataTypes.DURATION)).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            map<int, int>              | {1: 1, 01: 2}            | {1: 1, 02: 2}
            map<decimal, int>          | {"1.0": 1, "1.00": 2}    | {"1.0": 1, "1.01": 2}
            map<boolean, int>          | {"yes": 1, "true": 2}    | {"yes": 1, "no": 2}
            map<double, int>           | {"0.0": 1, "0": 2}       | {"0.0": 1, "-0.0": 2, "NaN": 3, "0x": 4}
            map<frozen<set<int>>, int> | {{1, 2}: 1, {2, 1}: 2}   | {{1, 2}: 1, {2}: 2, {}: 3}
            map<tuple<int, int>, int>  | {"[1]":1, "[1,null]":2}  | {"[1]":1, "[1,0]":2}
            """)
    void rejectsMapKeysThatAreEqualInTheirType(String typeName, String equalKeys, String distinctKeys) {
        DataType type = parseType(typeName);

        assertThatThrownBy(() -> parser.parseText(equalKeys, type)).hasMessageContaining("are the same");
        assertThat(parser.parseText(distinctKeys, type)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"[1--2\n]", "[1//2\n, 3]", "['a'/*b*/]"})
    void rejectsACommentInALiteral(String text) {
        assertThatThrownBy(() -> parser.parseText(text, parseType("list<text>")))
                .hasMessageContaining("starts a comment");
    }

    @Test
    void keepsCommentMarkersInQuotedText() {
        assertThat(convertText(parser, "['1--2',\n 'a //😀', $$/* */$$]", parseType("list<text>")))
                .isEqualTo(convertText(parser, "[\"1--2\",\"a //😀\",\"/* */\"]", parseType("list<text>")));
    }

    @Test
    void readsEmptyBracesByTheirType() {
        assertThat(convertText(parser, "{'a': {}}", parseType("map<text, frozen<map<int, int>>>")))
                .isEqualTo("{\"a\":{}}");
        assertThat(convertText(parser, "{'a': {}}", parseType("map<text, frozen<set<int>>>")))
                .isEqualTo("{\"a\":[]}");
    }

    @ParameterizedTest
    @CsvSource({"WET, 07", "CET, 06", "MET, 06", "EET, 05"})
    void rejectsTheAbbreviationOfAStandardTimeInSummer(String zone, String expectedHour) {
        assertThatThrownBy(() -> parser.parseText("2030-07-06 07:08 " + zone, DataTypes.TIMESTAMP))
                .hasMessageContaining("write the offset");
        assertThat(convertText(parser, "2030-01-06 07:08 " + zone, DataTypes.TIMESTAMP))
                .startsWith("2030-01-06T" + expectedHour + ":08");
    }

    private String convertText(ValueParser valueParser, String text, DataType type) {
        return formatter.formatText(valueParser.parseText(text, type), type);
    }

    private static DataType parseType(String name) {
        return switch (name) {
            case "list<int>" -> DataTypes.listOf(DataTypes.INT);
            case "list<text>" -> DataTypes.listOf(DataTypes.TEXT);
            case "map<int, text>" -> DataTypes.mapOf(DataTypes.INT, DataTypes.TEXT);
            case "tuple<int, text>" -> DataTypes.tupleOf(DataTypes.INT, DataTypes.TEXT);
            case "address" ->
                new UserDefinedTypeBuilder("k", name)
                        .withField("street", DataTypes.TEXT)
                        .withField("zip", DataTypes.INT)
                        .build();
            default -> new DataTypeCqlNameParser().parse(CqlIdentifier.fromCql("k"), name, Map.of(), null);
        };
    }
}
