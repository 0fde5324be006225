package io.rangeview.codec.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Map;

/** The message that holds one entry of a map field. */
final class MapEntryCodec extends MessageCodec {
    private static final int KEY_NUMBER = 1;
    private static final int VALUE_NUMBER = 2;

    private final ValueCodec keyCodec;
    private final ValueCodec valueCodec;

    MapEntryCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
        this.keyCodec = keyCodec;
        this.valueCodec = valueCodec;
    }

    @Override
    void writeFields(Object message, CodedOutputStream output) throws IOException {
        Map.Entry<?, ?> entry = (Map.Entry<?, ?>) message;
        keyCodec.writeField(output, KEY_NUMBER, entry.getKey());
        valueCodec.writeField(output, VALUE_NUMBER, entry.getValue());
    }

    @Override
    Object readFields(CodedInputStream input) throws IOException, ReflectiveOperationException {
        Object key = null;
        Object value = null;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case KEY_NUMBER -> key = keyCodec.readField(input, tag);
                case VALUE_NUMBER -> value = valueCodec.readField(input, tag);
                default -> input.skipField(tag);
            }
        }
        return Map.entry(keyCodec.applyDefault(key, "key"), valueCodec.applyDefault(value, "value"));
    }
}
