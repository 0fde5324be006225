package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.rangeview.cli.console.InputText;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.NameMatcher;
import io.rangeview.cli.value.NumberFinder;
import io.rangeview.cli.value.ValueParser;
import io.rangeview.cli.value.ValueTypes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyReader;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object a line. A null deletes the cell, and an absent column keeps its stored value. */
final class JsonLinesSource implements RowSource {
    private static final int MAX_CACHED_NAME_COUNT = 4096;

    private final TableLayout table;
    private final InputOptions options;
    private final BufferedReader reader;
    private final ValueParser valueParser;
    private final ValueParser decimalCommaParser;
    private final DecimalCommaDetector decimalCommas;
    private final NumberFinder numberFinder;
    private final NameMatcher matcher;
    private final Map<String, Integer> columnIndexes = new ConcurrentHashMap<>();
    private long lineNumber;
    private long lineLength;
    private boolean hasRecords;

    JsonLinesSource(Reader input, TableLayout table, InputOptions options) throws IOException {
        this.table = table;
        this.options = options;
        this.valueParser = new ValueParser(options.notation());
        this.numberFinder = new NumberFinder(options.notation());
        this.matcher = table.createMatcher();
        this.decimalCommaParser = new ValueParser(options.notation().withLikelyDecimalComma());
        char[] buffer = new char[CsvHeader.SAMPLE_LENGTH];
        String sample = new String(buffer, 0, IOUtils.read(input, buffer));
        this.reader = new BufferedReader(
                new ProxyReader(new SequenceReader(new StringReader(sample), input)) {
                    @Override
                    protected void afterRead(int characterCount) {
                        lineLength += characterCount;
                        if (lineLength > MAX_RECORD_LENGTH) {
                            throw new TransferException(
                                    "line " + (lineNumber + 1) + " has more than " + MAX_RECORD_LENGTH + " characters");
                        }
                    }
                },
                1 << 16);
        this.decimalCommas = new DecimalCommaDetector(
                DecimalCommaDetector.removeIncompleteLine(sample)
                        .lines()
                        .flatMap(line -> listQuotedNumbers(line).stream()),
                numberFinder);
    }

    @Override
    public @Nullable UnparsedRow readRow(long firstLineNumber) throws IOException {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            lineNumber++;
            lineLength = 0;
            if (line.isBlank()) {
                continue;
            }
            if (!hasRecords
                    && (line.stripLeading().startsWith("[") || line.strip().equals("{"))) {
                throw new TransferException("the file is a JSON array or indented JSON, but JSON Lines has one object a"
                        + " line; convert an array with: jq -c '.[]'");
            }
            hasRecords = true;
            if (options.notation().decimalSeparator() == null && !decimalCommas.isDecimalCommaLikely()) {
                decimalCommas.inspectLine(lineNumber, listQuotedNumbers(line));
            }
            if (lineNumber >= firstLineNumber) {
                return toUnparsedRow(line);
            }
        }
        return null;
    }

    /** Returns the strings that {@code line} has for numbers. A JSON number is never ambiguous. */
    private List<String> listQuotedNumbers(String line) {
        if (!NumberFinder.mayHaveQuotedNumber(line)) {
            return List.of();
        }
        List<String> numbers = new ArrayList<>();
        try (JsonParser parser = valueParser.createJsonParser(line)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                int columnIndex = findColumnIndex(name);
                DataType type = columnIndex < 0
                        ? DataTypes.TEXT
                        : table.columns().get(columnIndex).type();
                if (parser.nextToken() == JsonToken.VALUE_STRING && ValueTypes.isNumber(type)) {
                    numbers.add(ValueTypes.stripSpaces(parser.getText()));
                } else if (ValueTypes.isComposite(type)) {
                    numbers.addAll(numberFinder.readNumbers(parser, type));
                }
                parser.skipChildren();
            }
        } catch (IOException | IllegalArgumentException _) {
            // convertLine rejects this line.
        }
        return List.copyOf(numbers);
    }

    private UnparsedRow toUnparsedRow(String line) {
        long rowLineNumber = lineNumber;
        ValueParser lineParser = decimalCommas.isDecimalCommaLikely() ? decimalCommaParser : valueParser;
        return new UnparsedRow(line.length(), () -> convertLine(line, rowLineNumber, lineParser));
    }

    private InputRow convertLine(String line, long rowLineNumber, ValueParser lineParser) {
        var row = new InputRow(rowLineNumber, table.columns().size());
        if (InputText.hasInvalidBytes(line)) {
            row.reject(InputText.INVALID_BYTES_MESSAGE);
            return row;
        }
        try (JsonParser parser = valueParser.createJsonParser(line)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IllegalArgumentException("expected a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                readColumn(name, parser, lineParser, row);
            }
            if (parser.nextToken() != null) {
                row.reject("it has more than one JSON value");
            }
        } catch (JsonProcessingException failure) {
            row.reject("invalid JSON: " + failure.getOriginalMessage());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (IllegalArgumentException failure) {
            row.reject(String.valueOf(failure.getMessage()));
        }
        return row;
    }

    private int findColumnIndex(String name) {
        Integer columnIndex = columnIndexes.get(name); // Unlike computeIfAbsent, this never locks.
        if (columnIndex == null) {
            if (columnIndexes.size() > MAX_CACHED_NAME_COUNT) {
                columnIndexes.clear();
            }
            columnIndex = matcher.findIndex(name);
            columnIndexes.put(name, columnIndex);
        }
        return columnIndex;
    }

    private void readColumn(String name, JsonParser parser, ValueParser lineParser, InputRow row) throws IOException {
        int columnIndex = findColumnIndex(name);
        if (columnIndex < 0) {
            if (!options.ignoresExtraColumns()) {
                throw new IllegalArgumentException(
                        table.describeUnknownColumn(name) + "; rename it, or pass --ignore-extra-columns");
            }
            parser.skipChildren();
            return;
        }
        TableColumn column = table.columns().get(columnIndex);
        if (row.isSet(columnIndex)) {
            throw new IllegalArgumentException("column " + column.name() + " is named twice");
        }
        try {
            row.setValue(columnIndex, lineParser.selectParser(column.isKey()).readJson(parser, column.type()));
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException("column " + column.name() + ": " + failure.getMessage(), failure);
        }
    }
}
