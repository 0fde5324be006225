package io.rangeview.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class CqlTypeTest {
    /** Values built from few distinct bytes often tie, share prefixes and hit sign boundaries. */
    private static final byte[] EDGE_BYTES = {0, 0, 1, 10, 0x10, 0x1F, 100, 0x7F, -128, -16, -1};

    static Stream<CqlType> getTypes() {
        return Stream.concat(
                Arrays.stream(ScalarType.values()),
                Stream.of(
                        CollectionType.ofList(ScalarType.BLOB),
                        new TupleType(List.of(
                                ScalarType.BOOLEAN, ScalarType.BLOB, CollectionType.ofList(ScalarType.TINYINT))),
                        CollectionType.ofMap(
                                ScalarType.TINYINT,
                                CollectionType.ofSet(ScalarType.VARINT).toFrozen())));
    }

    @ParameterizedTest
    @MethodSource("getTypes")
    void comparableBytesArePrefixFreeAndOrderAsCompareDoes(CqlType type) {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            byte[] left = generateValue(type, random);
            byte[] right = generateValue(type, random);
            boolean isDescending = random.nextBoolean();
            int expectedOrder = Integer.signum(type.compare(left, right)) * (isDescending ? -1 : 1);
            byte[] leftKey = encodeComparable(type, left, isDescending);
            byte[] rightKey = encodeComparable(type, right, isDescending);

            assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, rightKey)))
                    .as("%s and %s", Arrays.toString(left), Arrays.toString(right))
                    .isEqualTo(expectedOrder);
            assertThat(Arrays.mismatch(leftKey, rightKey)).isLessThan(Math.min(leftKey.length, rightKey.length));
        }
    }

    @ParameterizedTest
    @MethodSource("getTypes")
    void comparableBytesDecodeToAnEqualValue(CqlType type) {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            byte[] value = generateValue(type, random);
            KeyEncoding encoding = random.nextBoolean() ? KeyEncoding.V2 : KeyEncoding.NULLABLE;
            Column column = new Column(1, "c", type, ColumnKind.CLUSTERING, random.nextBoolean(), encoding);
            ByteWriter key = new ByteWriter();
            column.writeComparable(value, key);
            column.writeComparable(value, key);

            List<byte[]> values = ComparableDecoding.decodeClustering(List.of(column, column), key.toByteArray());

            assertThat(type.compare(values.getFirst(), value))
                    .as("%s", Arrays.toString(value))
                    .isZero();
            assertThat(values.getLast()).isEqualTo(ComparableDecoding.toCanonicalValue(column, value));
        }
    }

    @ParameterizedTest
    @MethodSource("getTypes")
    void parsesItsOwnName(CqlType type) {
        assertThat(CqlType.parseName(type.getCqlName())).isEqualTo(type);
    }

    @Test
    void keepsKeyOfUserTypeValueWhenTypeGainsField() {
        UserType oldType = new UserType("shop", "size", List.of("width"), List.of(ScalarType.INT), true);
        UserType newType =
                new UserType("shop", "size", List.of("width", "unit"), List.of(ScalarType.INT, ScalarType.TEXT), true);
        byte[] oldValue = Values.encodeFields(List.of(Values.encodeInt(1)));
        byte[] newValue = Values.encodeFields(Arrays.asList(Values.encodeInt(1), null));

        assertThat(newType.normalize(oldValue)).isEqualTo(oldValue);
        assertThat(encodeComparable(newType, newValue, true)).isEqualTo(encodeComparable(oldType, oldValue, true));
    }

    @Test
    void ordersUuidsByVersionThenTimeThenUnsignedBytes() {
        assertAscending(
                ScalarType.UUID,
                encodeUuids(
                        "ffffffff-0000-1000-8000-000000000000",
                        "00000000-0001-1000-0000-000000000000",
                        "00000000-0001-1000-8000-000000000000",
                        "00000000-0000-1001-8000-000000000000",
                        "00000000-0000-4fff-8000-000000000000",
                        "00000000-0001-4000-8000-000000000000",
                        "ffffffff-0000-4000-8000-000000000000"));
    }

    @Test
    void ordersTimeuuidsByTimeThenSignedBytes() {
        assertAscending(
                ScalarType.TIMEUUID,
                encodeUuids(
                        "ffffffff-0000-1000-7f00-000000000000",
                        "00000000-0001-1000-8080-000000000000",
                        "00000000-0001-1000-8000-000000000000",
                        "00000000-0001-1000-0000-000000000000"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BOOLEAN   | 00
            INT       | 80000000
            TIMESTAMP | 8000000000000000
            UUID      | 00000000000000000000000000000000
            """)
    void ordersZeroLengthValueBeforeLowestValueAndKeepsReleasedKeys(ScalarType type, String lowestHex) {
        byte[] lowestValue = HexFormat.of().parseHex(lowestHex);
        ByteWriter releasedKey = new ByteWriter();
        type.writeComparable(lowestValue, KeyEncoding.V1, releasedKey);

        assertAscending(type, List.of(new byte[0], lowestValue));
        assertThat(releasedKey.toByteArray()).isEqualTo(new byte[lowestValue.length]);
    }

    @Test
    void ordersNegativeZeroBeforeZeroAndNanLast() {
        assertAscending(
                ScalarType.DOUBLE,
                Stream.of(Double.NEGATIVE_INFINITY, -1.0, -0.0, 0.0, Double.POSITIVE_INFINITY, Double.NaN)
                        .map(Values::encodeDouble)
                        .toList());
    }

    @Test
    void ordersDecimalsByValueWhateverTheirScale() {
        assertAscending(
                ScalarType.DECIMAL,
                Stream.of("-1e2147483647", "-10", "-1.01", "-1", "0.000", "1e-2147483647", "1", "1.01", "1e9")
                        .map(text -> Values.encodeDecimal(new BigDecimal(text)))
                        .toList());
        assertThat(encodeComparable(ScalarType.DECIMAL, Values.encodeDecimal(new BigDecimal("10.00")), false))
                .isEqualTo(encodeComparable(ScalarType.DECIMAL, Values.encodeDecimal(new BigDecimal("1e1")), false));
    }

    @ParameterizedTest
    @EnumSource(names = {"DATE", "DURATION", "SMALLINT", "TIME", "TINYINT"})
    void refusesZeroLengthValueAsCassandraDoes(ScalarType type) {
        assertThatThrownBy(() -> type.validate(new byte[0])).isInstanceOf(InvalidValueException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ascii     | 80
            text      | c328
            text      | eda080
            int       | 000000
            boolean   | 0000
            inet      | 0102030405
            decimal   | 00000000
            time      | ffffffffffffffff
            time      | 00004e94914f0000
            timeuuid  | 00000000000040008000000000000000
            duration  | 0201
            duration  | 020100
            duration  | 02020200
            duration  | f2000000000000
            tuple<int> | 000000
            tuple<int> | 0000000101
            tuple<int> | ffffffffffffffff
            tuple<int> | 7fffffff00
            list<int> | 00000001
            list<int> | 00000001ffffffff
            list<int> | 7fffffff0000000400000001
            list<int> | 000000010000000101
            """)
    void refusesMalformedValue(String typeName, String hex) {
        assertThatThrownBy(() ->
                        CqlType.parseName(typeName).validate(HexFormat.of().parseHex(hex)))
                .isInstanceOf(InvalidValueException.class);
    }

    @Test
    void decodesDurationsOfEveryEncodedLength() {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            for (long nanos : new long[] {Long.MAX_VALUE >> shift, Long.MIN_VALUE >> shift}) {
                DurationValue duration = new DurationValue((int) (nanos >> 32), 0, nanos);
                assertThat(DurationValue.decodeValue(duration.encodeValue())).isEqualTo(duration);
            }
        }
    }

    private static void assertAscending(CqlType type, List<byte[]> values) {
        for (int index = 1; index < values.size(); index++) {
            byte[] lowerValue = values.get(index - 1);
            assertThat(type.compare(lowerValue, values.get(index)))
                    .as("index %d", index)
                    .isNegative();
            assertThat(Arrays.compareUnsigned(
                            encodeComparable(type, lowerValue, false),
                            encodeComparable(type, values.get(index), false)))
                    .isNegative();
        }
    }

    private static List<byte[]> encodeUuids(String... texts) {
        return Stream.of(texts).map(UUID::fromString).map(Values::encodeUuid).toList();
    }

    private static byte[] encodeComparable(CqlType type, byte[] value, boolean isDescending) {
        ByteWriter writer = new ByteWriter();
        new Column(0, "key", type, ColumnKind.CLUSTERING, isDescending).writeComparable(value, writer);
        return writer.toByteArray();
    }

    private static byte[] generateValue(CqlType type, Random random) {
        if (type instanceof CollectionType collection) {
            List<byte[]> elements = new ArrayList<>();
            for (int count = random.nextInt(3); count > 0; count--) {
                collection.elementTypes().forEach(elementType -> elements.add(generateValue(elementType, random)));
            }
            return collection.kind() == CollectionType.Kind.MAP
                    ? Values.encodeMap(elements)
                    : Values.encodeElements(elements);
        }
        if (type instanceof CompositeType composite) {
            return Values.encodeFields(composite.fieldTypes().stream()
                    .limit(random.nextInt(4))
                    .map(fieldType -> random.nextInt(3) == 0 ? null : generateValue(fieldType, random))
                    .toList());
        }
        if (type == ScalarType.DECIMAL) {
            return Values.encodeDecimal(BigDecimal.valueOf(random.nextInt(-120, 120), random.nextInt(-2, 3)));
        }
        if (type == ScalarType.TIME) {
            return Values.encodeBigint(random.nextLong(1L << random.nextInt(46)));
        }
        while (true) {
            byte[] value = new byte[random.nextBoolean() ? random.nextInt(5) : 4 << random.nextInt(3)];
            for (int index = 0; index < value.length; index++) {
                value[index] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
            }
            if (isValid(type, value)) {
                return value;
            }
        }
    }

    private static boolean isValid(CqlType type, byte[] value) {
        try {
            type.validate(value);
            return true;
        } catch (InvalidValueException exception) {
            return false;
        }
    }
}
