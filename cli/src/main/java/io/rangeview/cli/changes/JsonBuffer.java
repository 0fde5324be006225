package io.rangeview.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.codec.ByteWriter;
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

    /** Appends {@code text} without quotes or escapes. */
    JsonBuffer appendRaw(String text) {
        bytes.writeRaw(text.getBytes(UTF_8));
        return this;
    }

    /** Appends a value as {@link ValueFormatter#writeJson} does. Blobs and plain text are most of a row, and skip the conversion to a string. */
    void appendValue(byte @Nullable [] value, DataType type) throws IOException {
        if (value != null && type.equals(DataTypes.TEXT) && isPlainAscii(value)) {
            bytes.writeByte('"').writeRaw(value).writeByte('"');
        } else if (value != null && type.equals(DataTypes.BLOB)) {
            appendRaw("\"0x").appendRaw(HexFormat.of().formatHex(value)).write('"');
        } else {
            formatter.writeJson(value, type, generator);
            generator.flush();
        }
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
        for (byte character : text) {
            if (character < ' ' || character == '"' || character == '\\') {
                return false;
            }
        }
        return true;
    }
}
