package io.rangeview.cli.transfer;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.InputText;
import io.rangeview.cli.transfer.CsvRecords.CsvRecord;
import io.rangeview.cli.transfer.CsvRecords.Field;
import io.rangeview.cli.transfer.RowSource.UnparsedRow;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.NumberFinder;
import io.rangeview.cli.value.ValueParser;
import io.rangeview.cli.value.ValueTypes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads CSV as in RFC 4180. An empty field is null, and a quoted empty field is the empty text unless the file quotes everything. */
final class CsvSource implements RowSource {
    /**
     * A last line that no file can hold. The parser accepts an unclosed quote and reads the rest of the file into that
     * field, which then ends with this marker.
     */
    private static final String END_MARKER = "\ud800";

    private final TableLayout table;
    private final InputOptions options;
    private final CsvHeader header;
    private final RepeatedHeaderDetector repeatedHeaders;
    private final ValueParser valueParser;
    private final Iterator<CsvRecord> records;
    private final int requiredFieldCount;
    private final ValueParser decimalCommaParser;
    private final DecimalCommaDetector decimalCommas;
    private final ApostropheRule apostrophes;
    private final PrintWriter log;
    private Dialect currentDialect;
    private long lastLineNumber;

    /** What the last header says about the fields below it. Each of several concatenated files has its own. */
    private record Dialect(
            CsvHeader header,
            boolean isHeaderQuoted,
            boolean hasTextFormulas,
            boolean isPossiblyFromCqlsh,
            boolean isPadded) {
        Dialect(CsvHeader header) {
            this(header, header.isQuoted(), header.hasTextFormulas(), header.isPossiblyFromCqlsh(), header.isPadded());
        }
    }

    CsvSource(Reader input, TableLayout table, InputOptions options, PrintWriter log) throws IOException {
        Reader reader = !options.hasEscapeSequences()
                ? input
                : new QuoteEscapeReader(
                        input, Objects.requireNonNull(options.separator()), Objects.requireNonNull(options.escape()));
        char[] buffer = new char[CsvHeader.SAMPLE_LENGTH];
        String sample = new String(buffer, 0, IOUtils.read(reader, buffer));
        this.table = table;
        this.options = options;
        this.log = log;
        this.apostrophes = new ApostropheRule(table, options.apostropheAction(), log);
        this.header = CsvHeader.findHeader(sample, table, options);
        this.repeatedHeaders = new RepeatedHeaderDetector(header, table);
        this.currentDialect = new Dialect(header);
        this.valueParser = new ValueParser(options.notation());
        this.decimalCommaParser = new ValueParser(options.notation().withLikelyDecimalComma());
        this.decimalCommas = new DecimalCommaDetector(sample, header, table, new NumberFinder(options.notation()));
        this.records = CsvRecords.readRecords(
                new SequenceReader(new StringReader(sample), reader, new StringReader("\n" + END_MARKER)),
                header.separator(),
                header.isPadded());
        int fieldCount = header.fields().size();
        while (header.fields().get(fieldCount - 1).text().isBlank()) {
            fieldCount--;
        }
        this.requiredFieldCount = fieldCount;
        if (header.lineNumber() > 1) {
            log.println("The header is in line " + header.lineNumber() + ". The lines above it are skipped.");
        }
    }

    @Override
    public @Nullable UnparsedRow readRow(long firstLineNumber) {
        for (CsvRecord record = readRecord(); record != null; record = readRecord()) {
            if (record.lineNumber() < header.lineNumber()
                    && record.lineNumber() >= firstLineNumber
                    && isPossiblyRow(record)) {
                return createTitleRejection(record);
            }
            // A resumed import needs the headers and numbers above firstLineNumber too.
            if (record.lineNumber() <= header.lineNumber() || isEmpty(record)) {
                continue;
            }
            if (repeatedHeaders.isHeader(record)) {
                if (header.lineNumber() == 0) {
                    log.println(
                            "Line " + record.lineNumber() + " has the names of --columns, and is skipped as a header.");
                }
                currentDialect = new Dialect(header.createRepetition(record));
                continue;
            }
            if (options.notation().decimalSeparator() == null) {
                decimalCommas.inspectRecord(record);
            }
            if (record.lineNumber() >= firstLineNumber) {
                return toUnparsedRow(record);
            }
        }
        return null;
    }

    /** Returns whether {@code title} would be imported if it were below the header. Excel's {@code sep=;} is no row. */
    private boolean isPossiblyRow(CsvRecord title) {
        if (options.skipsTitles()
                || isEmpty(title)
                || title.fields().getFirst().text().equals("sep=")) {
            return false;
        }
        InputRow row = convertRecord(title, currentDialect, valueParser);
        return row.getRejection() == null
                && IntStream.range(0, table.columns().size())
                        .allMatch(index -> table.columns().get(index).kind() != TableLayout.ColumnKind.PARTITION_KEY
                                || row.hasValue(index));
    }

    private UnparsedRow createTitleRejection(CsvRecord title) {
        var row = new InputRow(title.lineNumber(), table.columns().size());
        row.reject("it is a valid row, but is above the header in line " + header.lineNumber()
                + "; move it below the header, or pass --skip-titles if it is a title");
        return new UnparsedRow(title.characterCount(), () -> row);
    }

    private @Nullable CsvRecord readRecord() {
        CsvRecord record;
        try {
            record = records.next();
        } catch (CsvParseException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            throw new TransferException(
                    "the record after line " + lastLineNumber + " is not valid CSV (a quote in a quoted field must be"
                            + " doubled, not escaped with a backslash as by cqlsh's COPY TO; for DSBulk, pass --escape '\\';"
                            + " text that starts with a quote must be quoted, also in TSV): "
                            + cause.getMessage(),
                    failure);
        } catch (UncheckedIOException failure) {
            throw new TransferException(
                    "cannot read the record after line " + lastLineNumber + ": "
                            + FailureMessages.describeFailure(failure),
                    failure);
        }
        lastLineNumber = record.lineNumber();
        Field lastField = record.fields().getLast();
        if (!lastField.text().endsWith(END_MARKER)) {
            return record;
        }
        if (lastField.isQuoted()) {
            throw new TransferException("line " + record.lineNumber() + " has a quote that is never closed");
        }
        return null;
    }

    private boolean isEmpty(CsvRecord record) {
        boolean isEmpty = true;
        for (int index = 0; index < record.fields().size() && isEmpty; index++) {
            Field field = record.fields().get(index);
            isEmpty = field.isBlank()
                    || (currentDialect.isHeaderQuoted() && field.text().isEmpty());
        }
        return isEmpty;
    }

    private UnparsedRow toUnparsedRow(CsvRecord record) {
        Dialect dialect = currentDialect;
        ValueParser parser = decimalCommas.isDecimalCommaLikely() ? decimalCommaParser : valueParser;
        return new UnparsedRow(record.characterCount(), () -> {
            if (dialect.isPossiblyFromCqlsh() && !options.hasLiteralBackslashes() && !options.hasEscapeSequences()) {
                checkNotEscaped(record);
            }
            return convertRecord(record, dialect, parser);
        });
    }

    private InputRow convertRecord(CsvRecord record, Dialect dialect, ValueParser parser) {
        var row = new InputRow(record.lineNumber(), table.columns().size());
        List<Field> fields = record.fields();
        if (header.separator() == '\t'
                && dialect.isPossiblyFromCqlsh()
                && options.escape() == null
                && isPossiblyUnquoted(fields)) {
            row.reject(
                    "a field starts with a quote, which either is text or encloses the following tabs and lines."
                            + " If it is text, enclose that field in quotes and double its own; otherwise pass --format tsv --escape '\"'");
            return row;
        }
        int headerSize = header.fields().size();
        boolean hasSurplus = fields.size() > headerSize
                && !fields.subList(headerSize, fields.size()).stream().allMatch(Field::isBlank);
        if (hasSurplus || fields.size() < requiredFieldCount) {
            row.reject("expected " + requiredFieldCount + " fields, got " + fields.size());
            return row;
        }
        for (int index = 0; index < Math.min(headerSize, fields.size()); index++) {
            int columnIndex = header.columnIndexes().get(index);
            if (columnIndex >= 0) {
                convertField(record, index, row, dialect, parser);
            } else if (!options.ignoresExtraColumns()
                    && !fields.get(index).text().isBlank()) {
                row.reject(
                        "field " + (index + 1) + " has no name in the header; name it, or pass --ignore-extra-columns");
            }
        }
        return row;
    }

    /**
     * Many programs write tab-separated text without quoting. Returns whether {@code fields} give other complete rows if their quotes
     * are text, as those of two lines with a ditto mark do.
     */
    private boolean isPossiblyUnquoted(List<Field> fields) {
        if (header.fields().size() > 1
                && fields.size() <= header.fields().size()
                && fields.stream().noneMatch(field -> field.text().indexOf('\t') >= 0)) {
            return false;
        }
        String[] lines = fields.stream()
                .map(Field::text)
                .collect(Collectors.joining("\t"))
                .split("[\r\n]", -1);
        return (lines.length > 1 || fields.size() < requiredFieldCount)
                && Stream.of(lines[0], lines[lines.length - 1])
                        .allMatch(line -> line.chars()
                                                .filter(character -> character == '\t')
                                                .count()
                                        + 1
                                >= requiredFieldCount);
    }

    /** Stops the import, because an escaped quote also moves the boundaries of the following records. */
    private void checkNotEscaped(CsvRecord record) {
        for (int index = 0; index < record.fields().size(); index++) {
            String text = record.fields().get(index).text();
            if (BackslashEscapes.isPossiblyEscaped(text) && !text.equals(options.nullText())) {
                throw new TransferException(
                        "line " + record.lineNumber() + ": field " + (index + 1) + " " + BackslashEscapes.ADVICE);
            }
        }
    }

    private void convertField(CsvRecord record, int fieldIndex, InputRow row, Dialect dialect, ValueParser parser) {
        Field field = record.fields().get(fieldIndex);
        int columnIndex = header.columnIndexes().get(fieldIndex);
        TableColumn column = table.columns().get(columnIndex);
        String text = dialect.isPadded() && !field.isQuoted() ? field.text().strip() : field.text();
        if ((text.isEmpty() && (!field.isQuoted() || dialect.isHeaderQuoted())) || text.equals(options.nullText())) {
            row.setValue(columnIndex, null);
        } else if (dialect.isPadded() && !field.isQuoted() && text.startsWith("\"")) {
            row.reject("a space precedes a quote, and the first header has no such spaces; import each file by itself");
        } else if (fieldIndex == 0 && !field.isQuoted() && text.startsWith(RepeatedHeaderDetector.BYTE_ORDER_MARK)) {
            row.reject("it starts with the byte order mark of a further file; import each file by itself");
        } else if (InputText.hasInvalidBytes(text)) {
            row.reject(InputText.INVALID_BYTES_MESSAGE);
        } else {
            try {
                String value = decodeText(text, column, record, dialect);
                row.setValue(columnIndex, parser.selectParser(column.isKey()).parseText(value, column.type()));
            } catch (IllegalArgumentException failure) {
                row.reject("column " + column.name() + ": " + failure.getMessage());
            }
        }
    }

    private String decodeText(String text, TableColumn column, CsvRecord record, Dialect dialect) {
        if (dialect.hasTextFormulas()) {
            return TextFormulas.decodeText(text);
        }
        // No value of another type starts with an apostrophe.
        return ValueTypes.isText(column.type())
                ? apostrophes.decodeText(text, record, dialect.header())
                : FormulaEscaping.unescapeText(text);
    }
}
