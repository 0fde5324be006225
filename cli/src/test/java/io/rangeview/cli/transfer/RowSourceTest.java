package io.rangeview.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.Notation;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.schema.Values;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowSourceTest {
    private static final TableLayout TABLE = new TableLayout(
            "k.t",
            "1",
            List.of(
                    new TableColumn(CqlIdentifier.fromCql("id"), DataTypes.INT, ColumnKind.PARTITION_KEY),
                    new TableColumn(CqlIdentifier.fromCql("driver_name"), DataTypes.TEXT, ColumnKind.REGULAR),
                    new TableColumn(CqlIdentifier.fromCql("weight"), DataTypes.DOUBLE, ColumnKind.REGULAR)),
            false);
    private static final List<String> EXPECTED_ROWS = List.of("1|<Åsa>|1.5", "2|null|null");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,driver_name,weight\n1,Åsa,1.5\n2,,\n",
                "\ufeffid,driver_name,weight\r\n1,Åsa,1.5\r\n2,,",
                "id,driver_name,weight\r1,Åsa,1.5\r2,,\r",
                "sep=;\nID;Driver Name;Weight\n1;Åsa;1,5\n2;;\n",
                "weight\tdriverName\tid\n1.5\tÅsa\t1\n\t\t2\n",
                "id|driver_name|weight\n1|Åsa|1.5\n2||NULL\n",
                "Drivers, May 2030\n\nid,driver_name,weight\n\n1,Åsa,1.5\n,,\n  \n2,,\n\n",
                "id, driver_name, weight\n1, \"Åsa\", 1.5\n2, , \n",
                "\"id\",\"driver_name\",\"weight\"\n\"1\",\"Åsa\",\"1.5\"\n\"\",\"\",\"\"\n\"2\",\"\",\"\"\n",
                "id,driver_name,weight,,\n1,Åsa,1.5,,\n2,,\n",
                "id,driver_name,weight\n1,Åsa,1.5\nid,driver_name,weight\n2,,\n"
            })
    void readsCsvAsPeopleSaveIt(String text) throws IOException {
        assertThat(readRows(text, FileFormat.CSV)).isEqualTo(EXPECTED_ROWS);
        String textWithMark = text.startsWith("\ufeff") ? text : "\ufeff" + text;
        assertThat(readRows(textWithMark.getBytes(UTF_16LE), createOptions(FileFormat.CSV)))
                .isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void rejectsAnAmbiguousPointOnlyBesideADecimalComma() throws IOException {
        assertThat(readRows("id\tweight\n1\t1.250\n2\t1.234,5\n", FileFormat.CSV))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("line 2:").contains("--decimal-separator"),
                        row -> assertThat(row).isEqualTo("2|unset|1234.5"));
        assertThat(readRows("id\tweight\tdriver_name\n1\t1.250\t1,5\n2\t1,234.5\t\n", FileFormat.CSV))
                .containsExactly("1|<1,5>|1.25", "2|null|1234.5");
    }

    @Test
    void rejectsAnAmbiguousPointInAJsonStringBesideADecimalComma() throws IOException {
        String ambiguousLine = "{\"id\": 1, \"weight\": \"1.250\", \"driver_name\": \"1,5\"}\n";
        String commaLine = "{\"id\": 2, \"weight\": \"1.234,5\"}\n";
        String numberLine = "{\"id\": 3, \"weight\": 1.250}\n";

        assertThat(readRows(ambiguousLine + commaLine + numberLine, FileFormat.JSONL))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("line 1:").contains("--decimal-separator"),
                        row -> assertThat(row).isEqualTo("2|unset|1234.5"),
                        row -> assertThat(row).isEqualTo("3|unset|1.25"));
        assertThat(readRows(ambiguousLine, FileFormat.JSONL)).containsExactly("1|<1,5>|1.25");
        assertThatThrownBy(() ->
                        readRows(ambiguousLine + "\n".repeat(CsvHeader.SAMPLE_LENGTH) + commaLine, FileFormat.JSONL))
                .hasMessageContainingAll("in line 1", "--decimal-separator");
    }

    @Test
    void stopsAtADecimalCommaBeyondTheSampleThatFollowsAnAmbiguousPoint() {
        String text = "id\tweight\n1\t1.250\n" + "2\t5\n".repeat(CsvHeader.SAMPLE_LENGTH / 4) + "3\t1,5\n";

        assertThatThrownBy(() -> readRows(text, FileFormat.CSV))
                .hasMessageContainingAll("in line 2", "--decimal-separator");
    }

    @Test
    void readsEachConcatenatedFileByItsOwnHeaderAlsoWhenResumed() throws IOException {
        String text =
                "\"id\",\"driver_name\"\n1,\"\"\nid,driver_name\n2,\"\"\n\ufeff\"id\",\"driver_name\"\n3,\"\"\nid, driver_name\n4, a\n";
        RowSource resumedSource = RowSource.openSource(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                TABLE,
                createOptions(FileFormat.CSV),
                new PrintWriter(Writer.nullWriter()));

        assertThat(readRows(text, FileFormat.CSV))
                .containsExactly("1|null|unset", "2|<>|unset", "3|null|unset", "4|<a>|unset");
        assertThat(formatRow(resumedSource.readRow(4).parser().get())).isEqualTo("2|<>|unset");
    }

    @Test
    void rejectsTheNumberNanOnlyAsText() throws IOException {
        String text = """
                {"id": 1, "driver_name": NaN}
                {"id": 2, "driver_name": "NaN", "weight": NaN}
                {"id": 3, "driver_name": 1e999}
                """;

        assertThat(readRows(text, FileFormat.JSONL))
                .satisfiesExactly(
                        row -> assertThat(row)
                                .startsWith("line 1: column driver_name")
                                .contains("write null"),
                        row -> assertThat(row).isEqualTo("2|<NaN>|NaN"),
                        row -> assertThat(row).isEqualTo("3|<1e999>|unset"));
    }

    @Test
    void readsCsvWithoutHeaderByTheOptions() throws IOException {
        var options = new InputOptions(
                FileFormat.CSV,
                ISO_8859_1,
                null,
                List.of("id", "other", "driver_name", "weight"),
                "-",
                true,
                false,
                null,
                null,
                false,
                Notation.DEFAULT);
        assertThat(readRows("1;x;Åsa;1,5\n2;y;-;-\n".getBytes(ISO_8859_1), options))
                .isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void rejectsOnlyTheInvalidCsvLinesByNumber() throws IOException {
        String text = "id;driver_name;weight\n1;\"a\nb\";1\nx;c;1\n3;d\n4;Åsa;1\n5;e;1.234\n6;\"\";1;2\n7;\"\";\n";
        assertThat(readRows(text.getBytes(ISO_8859_1), createOptions(FileFormat.CSV)))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo("1|<a\nb>|1.0"),
                        row -> assertThat(row).startsWith("line 4: column id: 'x' is not a valid int"),
                        row -> assertThat(row).isEqualTo("line 5: expected 3 fields, got 2"),
                        row -> assertThat(row).startsWith("line 6:").contains("--encoding"),
                        row -> assertThat(row).startsWith("line 7:").contains("--decimal-separator"),
                        row -> assertThat(row).isEqualTo("line 8: expected 3 fields, got 4"),
                        row -> assertThat(row).isEqualTo("7|<>|null"));
    }

    @Test
    void rejectsOnlyTheInvalidJsonLinesByNumber() throws IOException {
        String text = """
                {"ID": 1, "\\"driver_name\\"": "=a", "weight": null}

                {"id": 2,
                {"id": 3, "colour": "red"}
                {"id": 4, "Id": 5}
                {"id": 6} {"id": 7}
                {"id": "8", "weight": -0.0}
                """;
        assertThat(readRows(text, FileFormat.JSONL))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo("1|<=a>|null"),
                        row -> assertThat(row).startsWith("line 3: invalid JSON"),
                        row -> assertThat(row).startsWith("line 4: k.t has no column 'colour'"),
                        row -> assertThat(row).isEqualTo("line 5: column id is named twice"),
                        row -> assertThat(row).isEqualTo("line 6: it has more than one JSON value"),
                        row -> assertThat(row).isEqualTo("8|unset|-0.0"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CSV   | ''                             | has no header
            CSV   | 1,a,2                          | pass --columns
            CSV   | id,colour                      | no column 'colour'
            CSV   | id,weight,Weight               | weight is named twice
            CSV   | driver_name,weight             | key column id is missing
            CSV   | {"a": 1}                       | --format jsonl
            CSV   | id,driver_name/1,a/2,"b/3,c    | line 3 has a quote that is never closed
            CSV   | id,driver_name/1,a/2,"b"c"/3,c | after line 2 is not valid CSV
            JSONL | [{"id": 1}]                    | JSON array
            """)
    void refusesFileWhoseRecordsCannotBeIdentified(FileFormat format, String lines, String expectedCause) {
        assertThatThrownBy(() -> readRows(lines.replace('/', '\n'), format))
                .isInstanceOf(TransferException.class)
                .hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"say \\\"hi\\\"", "one\\\\ntwo", "one\\ntwo", "C:\\\\\\\\dock", "\"a, b\\x01\"", "\\\"hi\\\""})
    void stopsAtTextThatCqlshMayHaveEscapedUnlessBackslashesAreLiteral(String field) throws IOException {
        byte[] content = ("id,driver_name\r\n1," + field + "\r\n").getBytes(UTF_8);
        var literalOptions = new InputOptions(
                FileFormat.CSV, UTF_8, null, List.of(), null, false, true, null, null, false, Notation.DEFAULT);

        assertThatThrownBy(() -> readRows(content, createOptions(FileFormat.CSV)))
                .isInstanceOf(TransferException.class)
                .hasMessageContainingAll("line 2: field 2", "COPY TO", "--literal-backslashes");
        assertThat(readRows(content, literalOptions))
                .containsExactly("1|<" + field.replaceAll("^\"(.*)\"$", "$1") + ">|unset");
    }

    @Test
    void readsBackslashesThatCqlshCannotHaveWritten() throws IOException {
        assertThat(readRows("id,driver_name,weight\n1,C:\\new\\dock,\\N\n", FileFormat.CSV))
                .containsExactly("1|<C:\\new\\dock>|null");
    }

    @ParameterizedTest
    @EnumSource(FileFormat.class)
    void restoresExportedTextAndExportsNoFormula(FileFormat format) throws IOException {
        String[] fragments = {
            "=", "+", "-", "@", "'", "\"", " ", "\t", "\r", "\n", ",", ";", "a", "\\", "\0", "😀", "NULL"
        };
        var random = new Random(1);
        List<List<byte[]>> rows = new ArrayList<>();
        List<String> expectedRows = new ArrayList<>();
        for (int id = 0; id < 5000; id++) {
            var text = new StringBuilder();
            random.ints(random.nextInt(5), 0, fragments.length).forEach(index -> text.append(fragments[index]));
            rows.add(Arrays.asList(Values.encodeInt(id), Values.encodeText(text.toString()), null));
            expectedRows.add(id + "|<" + text + ">|null");
        }
        ByteArrayOutputStream output = encodeRows(new RowEncoder(format, TABLE.columns(), false), rows);
        ByteArrayOutputStream spreadsheet = encodeRows(new RowEncoder(FileFormat.CSV, TABLE.columns(), true), rows);

        assertThat(readRows(output.toByteArray(), createOptions(format))).isEqualTo(expectedRows);
        assertThat(readRows(spreadsheet.toByteArray(), createOptions(FileFormat.CSV)))
                .isEqualTo(expectedRows);
        assertThat(output.toString(UTF_8)).doesNotContainPattern(Pattern.compile("(?m)^\\d+[,\t]\"?[ \0]*[-=+@\t\r]"));
    }

    @Test
    void writesTextForASpreadsheetAsOneStringLiteral() throws IOException {
        List<List<byte[]>> rows = Stream.of("00150", "\"&A1&\"")
                .map(text -> Arrays.asList(Values.encodeInt(1), Values.encodeText(text), null))
                .toList();

        String content = encodeRows(new RowEncoder(FileFormat.CSV, TABLE.columns(), true), rows)
                .toString(UTF_8);

        assertThat(content).startsWith("\ufeff");
        assertThat(CsvRecords.readRecords(new StringReader(content.substring(1)), ',', false))
                .toIterable()
                .map(record -> record.fields().get(1).text())
                .containsExactly("=\"driver_name\"", "=\"00150\"", "=\"\"\"&A1&\"\"\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,\"unclosed,1", "1,escaped\\nline,1"})
    void returnsAllRowsInOrderBeforeTheLineThatStopsTheImport(String invalidLine) throws IOException {
        int rowCount = 80_000; // More than the parser reads ahead.
        var text = new StringBuilder("id,driver_name,weight\n");
        for (int id = 0; id < rowCount; id++) {
            text.append(id).append(",a,1.5\n");
        }
        text.append(invalidLine).append("\n2,a,1.5\n");
        ParallelParser parser = openParser(text.toString().getBytes(UTF_8), createOptions(FileFormat.CSV));

        for (int id = 0; id < rowCount; id++) {
            assertThat(parser.readRow().getValue(0).getInt(0)).isEqualTo(id);
        }
        assertThatThrownBy(parser::readRow).hasMessageStartingWith("line " + (rowCount + 2));
    }

    @Test
    void refusesAShortFileAboveOneWithMoreColumns() {
        assertThatThrownBy(() -> readRows("id,weight\n1,2\nid,driver_name,weight\n2,a,3\n", FileFormat.CSV))
                .hasMessageContaining("lines 1 and 3 look like different headers");
    }

    @Test
    void keepsAValueThatEqualsTheOnlyColumnName() throws IOException {
        var options = new InputOptions(
                FileFormat.CSV, UTF_8, null, List.of("v"), null, false, false, null, null, false, Notation.DEFAULT);

        assertThat(listRejections("u\nv\nw\n", DataTypes.TEXT, options))
                .hasSize(3)
                .containsOnlyNulls();
        assertThat(listRejections("v\nu\nv\nw\n", DataTypes.TEXT, options)).hasSize(2);
    }

    @Test
    void rejectsAnAmbiguousPointInACollectionOnlyBesideADecimalComma() throws IOException {
        DataType type = DataTypes.frozenListOf(DataTypes.DECIMAL);
        assertThat(listRejections("v\n\"['1.250','1.234,5']\"\n", type, createOptions(FileFormat.CSV))
                        .getFirst())
                .contains("--decimal-separator");
        String jsonLine = "{\"v\":[\"1.250\"]}\n";
        String csvLines = "v\n\"[\"\"1.250\"\"]\"\n";

        for (var sample :
                Map.of(FileFormat.JSONL, jsonLine, FileFormat.CSV, csvLines).entrySet()) {
            String text = sample.getValue();
            InputOptions options = createOptions(sample.getKey());
            assertThat(listRejections(text, type, options)).containsOnlyNulls();
            assertThat(listRejections(text + text.replace("1.250", "1.234,5"), type, options)
                            .getFirst())
                    .contains("--decimal-separator");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"id\n1\n", "id;weight\n1;2\n", "id,colour\n1,red\n", "1,a,2\n", "1;a;2\n", "1,a\n", "1\n3\n"})
    void refusesRowsAboveTheHeader(String firstFile) {
        assertThatThrownBy(() -> readRows(firstFile + "id,driver_name,weight\n2,a,3\n", FileFormat.CSV))
                .isInstanceOf(TransferException.class)
                .hasMessageContaining("or pass --skip-titles");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030\n", "ID\nMay 2030\n", "Drivers,,\nExported by,Anna,\nTotal,,3\n", "Weight\n7\n"})
    void skipsTitlesThatResembleAHeaderOrARow(String titles) throws IOException {
        assertThat(readRows(titles + "id,driver_name,weight\n2,a,3\n", FileFormat.CSV))
                .containsExactly("2|<a>|3.0");
    }

    /** Returns the rejection or null for each row, in a table whose only column {@code v} has {@code type}. */
    private static List<String> listRejections(String text, DataType type, InputOptions options) throws IOException {
        var table = new TableLayout(
                "k.t",
                "1",
                List.of(new TableColumn(CqlIdentifier.fromCql("v"), type, ColumnKind.PARTITION_KEY)),
                false);
        RowSource source = RowSource.openSource(
                new ByteArrayInputStream(text.getBytes(UTF_8)), table, options, new PrintWriter(Writer.nullWriter()));
        List<String> rejections = new ArrayList<>();
        for (var row = source.readRow(1); row != null; row = source.readRow(1)) {
            rejections.add(row.parser().get().getRejection());
        }
        return rejections;
    }

    private static ByteArrayOutputStream encodeRows(RowEncoder encoder, List<List<byte[]>> rows) throws IOException {
        var output = new ByteArrayOutputStream();
        output.write(encoder.encodeHeader());
        encoder.writeRows(rows, output);
        return output;
    }

    @Test
    void rejectsARowAfterTheByteOrderMarkOfAConcatenatedFile() throws IOException {
        var options = new InputOptions(
                FileFormat.CSV,
                UTF_8,
                null,
                List.of("driver_name", "id"),
                null,
                false,
                false,
                null,
                null,
                false,
                Notation.DEFAULT);

        List<String> rows =
                readRows("\ufeffana,1\n\ufeffbo,2\n\ufeff\"cy\",3\n\"\ufeffdi\",4\n".getBytes(UTF_8), options);

        assertThat(rows).hasSize(4).startsWith("1|<ana>|unset").endsWith("4|<\ufeffdi>|unset");
        assertThat(rows.subList(1, 3)).allMatch(row -> row.contains("byte order mark"));
    }

    private static InputOptions createOptions(FileFormat format) {
        return new InputOptions(
                format, UTF_8, null, List.of(), null, false, false, null, null, false, Notation.DEFAULT);
    }

    private static List<String> readRows(String text, FileFormat format) throws IOException {
        return readRows(text.getBytes(UTF_8), createOptions(format));
    }

    private static List<String> readRows(byte[] content, InputOptions options) throws IOException {
        ParallelParser parser = openParser(content, options);
        List<String> rows = new ArrayList<>();
        for (InputRow row = parser.readRow(); row != null; row = parser.readRow()) {
            rows.add(
                    row.getRejection() == null
                            ? formatRow(row)
                            : "line " + row.getLineNumber() + ": " + row.getRejection());
        }
        return rows;
    }

    private static ParallelParser openParser(byte[] content, InputOptions options) throws IOException {
        RowSource source = RowSource.openSource(
                new ByteArrayInputStream(content), TABLE, options, new PrintWriter(Writer.nullWriter()));
        return new ParallelParser(source, 1, /* readsAhead= */ true);
    }

    private static String formatRow(InputRow row) {
        var fields = new StringJoiner("|");
        for (int index = 0; index < TABLE.columns().size(); index++) {
            if (row.hasValue(index)) {
                String text = new ValueFormatter()
                        .formatText(
                                ByteUtils.getArray(row.getValue(index)),
                                TABLE.columns().get(index).type());
                fields.add(index == 1 ? "<" + text + ">" : text);
            } else {
                fields.add(row.isSet(index) ? "null" : "unset");
            }
        }
        return fields.toString();
    }
}
