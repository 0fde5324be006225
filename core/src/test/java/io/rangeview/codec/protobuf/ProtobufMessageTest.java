package io.rangeview.codec.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Duration;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.FeatureVersions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufMessageTest {
    private enum Level {
        LOW,
        HIGH
    }

    private record JsonValue(String name) {}

    private record OldReport(int range, Level level) implements ProtobufMessage {}

    private record NewReport(
            int range,
            Level level,
            long index,
            String name,
            List<Long> ids,
            @Nullable OldReport previous) implements ProtobufMessage {}

    private record Optionals(@Nullable Long index, ProtobufMessageTest.@Nullable Level level, byte @Nullable [] key)
            implements ProtobufMessage {}

    private sealed interface Request extends ProtobufMessage {
        @OneofField(1)
        record Start(int range) implements Request {
            public Start {
                if (range > 9) {
                    throw new IllegalArgumentException("range must be at most 9, got " + range);
                }
            }
        }

        @OneofField(2)
        record Stop() implements Request {}
    }

    private record AllTypes(
            long id,
            boolean isLast,
            String name,
            byte[] key,
            List<long[]> digests,
            BitSet ranges,
            Map<Integer, Level> levels,
            List<Request> requests,
            FeatureVersions versions,
            JsonValue json)
            implements ProtobufMessage {}

    @Test
    void decodesEachSupportedType() {
        AllTypes expected = createAllTypes();

        assertThat(convertMessage(expected, AllTypes.class))
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }

    @Test
    void olderReaderSkipsAppendedFields() {
        var report = new NewReport(3, Level.HIGH, 7, "a", List.of(1L), new OldReport(1, Level.LOW));

        assertThat(convertMessage(report, OldReport.class)).isEqualTo(new OldReport(3, Level.HIGH));
    }

    @Test
    void newerReaderGetsDefaultsThatDoNotChangeTheEncoding() {
        var report = new OldReport(3, Level.HIGH);
        var expected = new NewReport(3, Level.HIGH, 0, "", List.of(), null);

        assertThat(convertMessage(report, NewReport.class)).isEqualTo(expected);
        assertThat(expected.toBytes()).isEqualTo(report.toBytes());
    }

    @Test
    void distinguishesNullFromZeroAndEmpty() {
        for (Optionals expected : List.of(new Optionals(null, null, null), new Optionals(0L, Level.LOW, new byte[0]))) {
            assertThat(convertMessage(expected, Optionals.class))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
        }
    }

    @Test
    void generatedClassesParseTheEncoding() throws IOException {
        record DurationRecord(long seconds, int nanos) implements ProtobufMessage {}
        record ValueRecord(int nullValue, int numberValue, String stringValue) implements ProtobufMessage {}
        record StructRecord(Map<String, ValueRecord> fields) implements ProtobufMessage {}
        var struct = new StructRecord(Map.of("key", new ValueRecord(0, 0, "text")));

        assertThat(Duration.parseDelimitedFrom(new ByteArrayInputStream(new DurationRecord(-5, 300).toBytes())))
                .isEqualTo(Duration.newBuilder().setSeconds(-5).setNanos(300).build());
        assertThat(Struct.parseDelimitedFrom(new ByteArrayInputStream(struct.toBytes()))
                        .getFieldsMap())
                .isEqualTo(
                        Map.of("key", Value.newBuilder().setStringValue("text").build()));
    }

    @Test
    void refusesEveryTruncation() {
        byte[] bytes = createAllTypes().toBytes();
        for (int length = 0; length < bytes.length; length++) {
            ByteReader reader = new ByteReader(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> ProtobufMessage.readMessage(reader, AllTypes.class))
                    .isInstanceOf(DecodingException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "OldReport, 08ffffffff0f, 'must be from 0 to 2147483647, got 4294967295'",
        "OldReport, 1002, 'type Level must be from 0 to 1, got 2'",
        "OldReport, 0a00, 'field 1 has wire type 2, expected 0'",
        "OldReport, 1affffffff07, invalid Protocol Buffers message",
        "AllTypes, '', required field 'ranges' is absent",
        "AllTypes, 2a0100, 'multiple of 8 bytes, got 1'",
        "Request, 1a00, 'unknown oneof field 3, expected one of [1, 2]'",
        "Request, 0a02080a, invalid Protocol Buffers message"
    })
    void refusesInvalidFields(String typeName, String hex, String expectedMessage) throws ClassNotFoundException {
        var type = Class.forName(getClass().getName() + "$" + typeName).asSubclass(ProtobufMessage.class);
        var reader = new ByteReader(
                new ByteWriter().writeBytes(HexFormat.of().parseHex(hex)).toByteArray());

        assertThatThrownBy(() -> ProtobufMessage.readMessage(reader, type))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static AllTypes createAllTypes() {
        return new AllTypes(
                Long.MIN_VALUE,
                true,
                "näme",
                new byte[200],
                List.of(new long[0], new long[] {-1, 2}),
                BitSet.valueOf(new long[] {5}),
                Map.of(0, Level.LOW, 300, Level.HIGH),
                List.of(new Request.Stop(), new Request.Start(0), new Request.Start(9)),
                FeatureVersions.SUPPORTED,
                new JsonValue("json"));
    }

    private static <T extends ProtobufMessage> T convertMessage(ProtobufMessage message, Class<T> type) {
        return ProtobufMessage.readMessage(new ByteReader(message.toBytes()), type);
    }
}
