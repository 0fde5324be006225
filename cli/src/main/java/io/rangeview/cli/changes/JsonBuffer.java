package io.rangeview.cli.changes;

import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.BIGINT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.BLOB;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.INT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.TIMESTAMP;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.VARCHAR;

import com.datastax.oss.driver.api.core.type.DataType;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Collects JSON text in an array, so that a part can be repeated instead of being formatted again. */
final class JsonBuffer extends OutputStream {
    private final ByteWriter bytes = new ByteWriter();
    private final ValueFormatter formatter = new ValueFormatter();
    private final JsonGenerator generator;

    JsonBuffer() throws IOException {
        generator = new JsonFactory().createGenerator(this).setRootValueSeparator(null);
    }

    @Override
    public void write(int value) {
        bytes.writeByte(value);
    }

    @Override
    public void write(byte[] array, int offset, int length) {
        bytes.writeRaw(array, offset, length);
    }

    /** Appends the ASCII {@code text} without quotes or escapes. */
    JsonBuffer appendRaw(String text) {
        bytes.writeAscii(text);
        return this;
    }

    /** Appends a value as {@link ValueFormatter#writeJson} does. The most frequent types need no escapes, and bypass the generator. */
    void appendValue(byte @Nullable [] value, DataType type) throws IOException {
        if (value == null) {
            appendRaw("null");
            return;
        }
        int typeCode = type.getProtocolCode();
        if (typeCode == VARCHAR && isPlainAscii(value)) {
            bytes.writeByte('"').writeRaw(value).writeByte('"');
        } else if (typeCode == BLOB) {
            appendRaw("\"0x").appendRaw(HexFormat.of().formatHex(value)).write('"');
        } else if ((typeCode == INT || typeCode == BIGINT) && value.length > 0) {
            appendRaw(Long.toString(Values.decodeInteger(value)));
        } else if (typeCode == TIMESTAMP && value.length > 0) {
            appendTimestamp(Values.decodeInteger(value));
        } else {
            formatter.writeJson(value, type, generator);
            generator.flush();
        }
    }

    void appendTimestamp(long epochMillis) {
        write('"');
        appendRaw(ValueFormatter.formatTimestamp(epochMillis)).write('"');
    }

    void repeatBytes(int startOffset, int endOffset) {
        bytes.writeRaw(bytes.getArray(), startOffset, endOffset - startOffset);
    }

    int getLength() {
        return bytes.getLength();
    }

    void drainTo(OutputStream output) throws IOException {
        output.write(bytes.getArray(), 0, bytes.getLength());
        bytes.truncate(0);
    }

    private static boolean isPlainAscii(byte[] text) {
        int mask = 0;
        for (byte character : text) {
            // A term is negative for a control or non-ASCII byte, a quote or a backslash. Without branches, the loop is
            // vectorized.
            mask |= (character - ' ') | ((character ^ '"') - 1) | ((character ^ '\\') - 1);
        }
        return mask >= 0;
    }
}
