package io.rangeview.cli.console;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Decodes an input file. Invalid bytes become an unpaired surrogate, so that only their own line is rejected. */
public final class InputText {
    public static final String INVALID_BYTES_MESSAGE =
            "it has bytes that are not valid in the file's encoding; pass that with --encoding, such as windows-1252";

    private static final char INVALID_BYTES_MARKER = '\udc00';
    private static final int BUFFER_SIZE = 1 << 16;

    private InputText() {}

    /** A byte order mark overrides {@code defaultCharset}. */
    public static BufferedReader openReader(InputStream input, Charset defaultCharset) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        CharsetDecoder decoder = (stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : defaultCharset)
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(INVALID_BYTES_MARKER));
        return new BufferedReader(new InputStreamReader(stream, decoder), BUFFER_SIZE);
    }

    public static boolean hasInvalidBytes(String text) {
        return text.indexOf(INVALID_BYTES_MARKER) >= 0
                && text.codePoints().anyMatch(codePoint -> codePoint == INVALID_BYTES_MARKER);
    }
}
