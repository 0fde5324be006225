package io.rangeview.codec.protobuf;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.rangeview.codec.DecodingException;
import java.io.IOException;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A message with one field, whose {@link OneofField} number selects its type. */
final class OneofCodec extends MessageCodec {
    private final Map<Integer, ValueCodec> codecsByNumber;

    OneofCodec(Class<?>... recordTypes) {
        codecsByNumber = Stream.of(recordTypes)
                .collect(Collectors.toUnmodifiableMap(
                        OneofCodec::getFieldNumber, type -> ValueCodec.createForMessage(new RecordCodec(type))));
    }

    @Override
    void writeFields(Object message, CodedOutputStream output) throws IOException {
        int number = getFieldNumber(message.getClass());
        requireNonNull(codecsByNumber.get(number)).writeField(output, number, message);
    }

    @Override
    Object readFields(CodedInputStream input) throws IOException, ReflectiveOperationException {
        int tag = input.readTag();
        int number = WireFormat.getTagFieldNumber(tag);
        ValueCodec codec = codecsByNumber.get(number);
        if (codec == null) {
            throw new DecodingException(
                    "unknown oneof field " + number + ", expected one of " + new TreeSet<>(codecsByNumber.keySet()));
        }
        return codec.readField(input, tag);
    }

    private static int getFieldNumber(Class<?> type) {
        return requireNonNull(type.getAnnotation(OneofField.class), () -> type + " lacks @OneofField")
                .value();
    }
}
