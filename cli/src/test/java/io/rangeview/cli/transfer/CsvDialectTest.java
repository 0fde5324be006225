package io.rangeview.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.protocol.internal.util.Bytes;
import io.rangeview.cli.transfer.ApostropheRule.Action;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.Notation;
import io.rangeview.cli.value.Notation.BlobFormat;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of other programs: their titles, apostrophes, escapes and blobs. The table has a text key and one value. */
class CsvDialectTest {
    private final StringWriter log = new StringWriter();
    private DataType valueType = DataTypes.TEXT;
    private FileFormat format = FileFormat.CSV;
    private List<String> columnNames = List.of();
    private Character escape;
    private Action apostropheAction;
    private boolean skipsTitles;
    private BlobFormat blobFormat = BlobFormat.HEX;
    private long firstLineNumber = 1;

    @Test
    void rejectsAValidRowAboveTheHeaderAndReadsTheRest() throws IOException {
        List<String> values = readValues("Report\na,\n,\nid,note\nb,c\n");

        assertThat(values).hasSize(2).endsWith("c");
        assertThat(values.getFirst()).startsWith("line 2: it is a valid row").contains("line 4", "--skip-titles");
    }

    @Test
    void resumedImportDoesNotRejectATitleAgain() throws IOException {
        firstLineNumber = 2;

        assertThat(readValues("a,\nid,note\nb,c\n")).containsExactly("c");
    }

    @Test
    void skipsTitlesThatAreNoRowsOrAreDeclared() throws IOException {
        assertThat(readValues("sep=;\nReport\n;May\nid;note\nb;c\n")).containsExactly("c");

        skipsTitles = true;
        assertThat(readValues("Depots,\nExported by,Anna\nid,note\nb,c\n")).containsExactly("c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,note\na,'-' means unknown\n",
                "id,note\n\"a\",\"'-' means unknown\"\n",
                "\"id\",\"note\"\n\"a\",\"'-' means unknown\"\n",
                "\"id\",note\na,\"'-' means unknown\"\n",
                "id,\"note\"\n\"a\",\"'-' means unknown\"\n",
                "\"id\",\"note\",\n\"a\",\"'-' means unknown\",\n",
                "\"id\",note\nid,note\n\"a\",\"'-' means unknown\"\n"
            })
    void keepsTheApostropheInAFileThatIsNoExport(String text) throws IOException {
        assertThat(readValues(text)).containsExactly("'-' means unknown");
        assertThat(log.toString()).containsOnlyOnce("--apostrophes remove");
    }

    /** An export of the text without its first apostrophe has the same bytes. */
    @Test
    @ExpectedFailure(message = "[values of the foreign file]")
    void keepsTheApostropheInAForeignFileWithTheQuotesOfAnExport() throws IOException {
        assertThat(readValues("\"id\",note\r\n\"a\",\"'-' means unknown\"\r\n"))
                .as("values of the foreign file")
                .containsExactly("'-' means unknown");
    }

    @Test
    void removesTheApostropheInAnExport() throws IOException {
        assertThat(readValues("\"id\",note\r\n\"a\",\"'=1\"\r\n\"b\",\"''-' x\"\r\n\"c\",\"'s\"\r\n"))
                .containsExactly("=1", "'-' x", "'s");
        assertThat(log.toString()).isEmpty();
    }

    @Test
    void removesTheApostropheOfAValueThatIsNoText() throws IOException {
        valueType = DataTypes.DOUBLE;

        assertThat(readValues("id,note\na,'-Infinity\n")).containsExactly("-Infinity");
    }

    @Test
    void needsTheOptionForQuotedTextWithoutAHeader() throws IOException {
        columnNames = List.of("id", "note");
        String text = "\"a\",\"'=1\"\nb,'=2\n";

        assertThat(readValues(text)).endsWith("'=2").first().asString().contains("line 1", "--apostrophes keep");
        apostropheAction = Action.KEEP;
        assertThat(readValues(text)).containsExactly("'=1", "'=2");
        apostropheAction = Action.REMOVE;
        assertThat(readValues(text)).containsExactly("=1", "=2");
    }

    @Test
    void readsEscapesOnlyInQuotedFields() throws IOException {
        escape = '\\';

        assertThat(readValues("""
                        id,note
                        a,"\\"fragile\\", \\\\new\\\\"
                        b,\\\\host\\new
                        c,5" \\\\ nail
                        d,"C:\\dock ""x""
                        \\"y"
                        """))
                .containsExactly("\"fragile\", \\new\\", "\\\\host\\new", "5\" \\\\ nail", "C:\\dock \"x\"\n\"y");
    }

    @Test
    void readsEscapesAcrossBuffers() throws IOException {
        escape = '\\';

        assertThat(readValues("id,note\na,\"" + "x\\\"".repeat(300_000) + "\"\n"))
                .containsExactly("x\"".repeat(300_000));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a\t\"\nb\t\"\n",
                "a\t\"\r\nb\tx\r\nc\t\"\r\n",
                "a\t\"open\nb\t5\"\n",
                "\"\tx\n\"\ty\n",
                "a\t\"\n\"\ty\n",
                "\"\t\"\n"
            })
    void rejectsTabSeparatedLinesThatAreRowsIfTheirQuotesAreText(String lines) throws IOException {
        List<String> values = readValues("id\tnote\n" + lines + "z\tlast\n");

        assertThat(values).hasSize(2).endsWith("last");
        assertThat(values.getFirst()).startsWith("line 2: a field starts with a quote");
    }

    @Test
    void readsQuotedTabsAndLineBreaksThatHaveOneMeaning() throws IOException {
        format = FileFormat.TSV;

        assertThat(readValues("id\tnote\na\t\"x\ny\"\nb\t\"x\ty\"\nc\t\"x\ty\nz\"\nd\t5\" nail\n"))
                .containsExactly("x\ny", "x\ty", "x\ty\nz", "5\" nail");
        assertThat(readValues("\"id\"\tnote\na\t\"x\ny\tz\"\n")).containsExactly("x\ny\tz");
        escape = '"';
        assertThat(readValues("id\tnote\na\t\"x\n\"\"y\tz\"\n")).containsExactly("x\n\"y\tz");
    }

    @Test
    void readsBase64Blobs() throws IOException {
        valueType = DataTypes.BLOB;
        assertThat(readValues("id,note\na,yv4=\n").getFirst()).contains("--blob-format base64");

        blobFormat = BlobFormat.BASE64;
        assertThat(readValues("id,note\na,yv4=\nb,NULL\nc,\"\"\nd,\n"))
                .containsExactly("0xcafe", "0x3542cb", "0x", null);
        assertThat(readValues("id,note\na,0xcafe\n").getFirst()).contains("expected Base64");

        format = FileFormat.JSONL;
        valueType = DataTypes.mapOf(DataTypes.BLOB, DataTypes.BLOB);
        assertThat(readValues("{\"id\":\"a\",\"note\":{\"yv4=\":\"AQ==\"}}\n"))
                .containsExactly("{\"0xcafe\":\"0x01\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void refusesAWideEncodingWithoutAByteOrderMark(String encoding) {
        String text = new String("id,note\na,b\n".getBytes(Charset.forName(encoding)), UTF_8);

        assertThatThrownBy(() -> readValues(text)).hasMessageContaining("--encoding");
        columnNames = List.of("id", "note");
        assertThatThrownBy(() -> readValues(text)).hasMessageContaining("--encoding");
    }

    @ParameterizedTest
    @ValueSource(strings = {"OSL,Oslo\nXYZ,Тула\n", "ал,Тула\r\nбл,Алл\r\n", "ал,Тула\nбл,Алл\n", "1,上海\n2,上\n"})
    void refusesUtf16WhoseLettersHaveTheByteOfADelimiter(String lines) {
        columnNames = List.of("id", "note");
        for (String encoding : List.of("UTF-16LE", "UTF-16BE")) {
            String text = new String(lines.getBytes(Charset.forName(encoding)), UTF_8);

            assertThatThrownBy(() -> readValues(text)).as(encoding).hasMessageContaining("--encoding");
        }
    }

    /** In UTF-16LE, the first byte of U+4E0A is a line feed. All bytes of this file are valid UTF-8. */
    @Test
    @ExpectedFailure(message = "[refusal of the encoding]")
    void refusesUtf16WithoutAHeaderWhoseFieldsHaveOnlyChineseCharacters() {
        columnNames = List.of("id", "note");
        String text = new String("北海,海上天\n南海,海上天\n".getBytes(UTF_16LE), UTF_8);

        assertThat(catchThrowable(() -> readValues(text)))
                .as("refusal of the encoding")
                .isNotNull()
                .hasMessageContaining("--encoding");
    }

    @Test
    void keepsAValueThatLooksLikeUtf16BelowAHeader() throws IOException {
        assertThat(readValues("id,note\na,\"h\0,\0J\0\"\n")).containsExactly("h\0,\0J\0");
    }

    @Test
    void keepsNulCharactersInValues() throws IOException {
        assertThat(readValues("id,note\na,b\0\n")).containsExactly("b\0");
        columnNames = List.of("id", "note");
        assertThat(readValues("a,b\0\n")).containsExactly("b\0");
    }

    /** Returns the value or the rejection of each row. */
    private List<String> readValues(String text) throws IOException {
        var table = new TableLayout(
                "k.t",
                "1",
                List.of(
                        new TableColumn(CqlIdentifier.fromCql("id"), DataTypes.TEXT, ColumnKind.PARTITION_KEY),
                        new TableColumn(CqlIdentifier.fromCql("note"), valueType, ColumnKind.REGULAR)),
                false);
        var options = new InputOptions(
                format,
                UTF_8,
                escape == null ? null : Character.valueOf(format == FileFormat.TSV ? '\t' : ','),
                columnNames,
                null,
                false,
                false,
                escape,
                apostropheAction,
                skipsTitles,
                new Notation(null, ZoneOffset.UTC, null, false, false, blobFormat, null));
        RowSource source = RowSource.openSource(
                new ByteArrayInputStream(text.getBytes(UTF_8)), table, options, new PrintWriter(log));
        List<String> values = new ArrayList<>();
        for (var record = source.readRow(firstLineNumber); record != null; record = source.readRow(firstLineNumber)) {
            InputRow row = record.parser().get();
            byte[] value = row.hasValue(1) ? Bytes.getArray(row.getValue(1)) : null;
            values.add(
                    row.getRejection() == null
                            ? new ValueFormatter().formatText(value, valueType)
                            : "line " + row.getLineNumber() + ": " + row.getRejection());
        }
        return values;
    }
}
