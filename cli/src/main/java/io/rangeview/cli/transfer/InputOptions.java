package io.rangeview.cli.transfer;

import io.rangeview.cli.value.Notation;
import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read an import file.
 *
 * @param charset unless the file has a byte order mark
 * @param separator null to infer it from the header
 * @param columnNames the columns of a CSV file without a header, else empty
 * @param nullText a CSV field with this text is null
 * @param hasLiteralBackslashes whether the user has stated that a CSV file has no escape sequences
 * @param escape precedes a quote in a quoted CSV field; a quote if the user has stated that quotes are doubled, which null assumes. It needs a {@code separator}
 * @param apostropheAction null to infer it from the quoting
 * @param skipsTitles whether the user has stated that no line above the header is a row
 */
record InputOptions(
        FileFormat format,
        Charset charset,
        @Nullable Character separator,
        List<String> columnNames,
        @Nullable String nullText,
        boolean ignoresExtraColumns,
        boolean hasLiteralBackslashes,
        @Nullable Character escape,
        ApostropheRule.@Nullable Action apostropheAction,
        boolean skipsTitles,
        Notation notation) {
    boolean hasEscapeSequences() {
        return escape != null && escape != '"';
    }
}
