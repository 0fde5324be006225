package io.rangeview.codec.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.rangeview.codec.DecodingException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Encodes and decodes the fields of one message type. Thread-safe. */
abstract class MessageCodec {
    private static final int BUFFER_BYTES = 64;

    private static final ClassValue<MessageCodec> CODECS = new ClassValue<>() {
        @Override
        protected MessageCodec computeValue(Class<?> type) {
            if (type.isSealed()) {
                return new OneofCodec(type.getPermittedSubclasses());
            }
            return type.isAnnotationPresent(OneofField.class) ? new OneofCodec(type) : new RecordCodec(type);
        }
    };

    static MessageCodec getCodec(Class<?> type) {
        return CODECS.get(type);
    }

    final byte[] encodeMessage(Object message) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            writeFields(message, output);
            output.flush();
        } catch (IOException | ReflectiveOperationException exception) {
            throw new IllegalStateException(
                    "cannot encode a " + message.getClass().getName(), exception);
        }
        return bytes.toByteArray();
    }

    final Object decodeMessage(byte[] bytes) {
        try {
            return readFields(CodedInputStream.newInstance(bytes));
        } catch (IOException | ReflectiveOperationException exception) {
            // The latter wraps the exception of a constructor that refuses the values.
            throw new DecodingException("invalid Protocol Buffers message of " + bytes.length + " bytes", exception);
        }
    }

    abstract void writeFields(Object message, CodedOutputStream output)
            throws IOException, ReflectiveOperationException;

    abstract Object readFields(CodedInputStream input) throws IOException, ReflectiveOperationException;
}
