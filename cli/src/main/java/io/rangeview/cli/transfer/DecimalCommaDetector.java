package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import de.siegmar.fastcsv.reader.CsvParseException;
import io.rangeview.cli.transfer.CsvRecords.CsvRecord;
import io.rangeview.cli.value.NumberFinder;
import io.rangeview.cli.value.NumberParser;
import io.rangeview.cli.value.ValueTypes;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides from the numbers of a file, and from its separator in CSV, whether the point in {@code 1.250} may separate thousands. */
final class DecimalCommaDetector {
    private final Map<Integer, DataType> typesByFieldIndex = new HashMap<>();
    private final NumberFinder numberFinder;
    private boolean isDecimalCommaLikely;

    /** The first line in which such a point was read as a decimal point, or 0. */
    private long ambiguousLineNumber;

    /** For a file whose numbers the caller extracts. {@code sampleNumbers} are those of its start. */
    DecimalCommaDetector(Stream<String> sampleNumbers, NumberFinder numberFinder) {
        this.numberFinder = numberFinder;
        this.isDecimalCommaLikely = sampleNumbers.anyMatch(NumberParser::requiresDecimalComma);
    }

    /** {@code sample} is the start of a CSV file. */
    DecimalCommaDetector(String sample, CsvHeader header, TableLayout table, NumberFinder numberFinder) {
        this.numberFinder = numberFinder;
        for (int index = 0; index < header.fields().size(); index++) {
            int columnIndex = header.columnIndexes().get(index);
            DataType type = columnIndex < 0
                    ? DataTypes.TEXT
                    : table.columns().get(columnIndex).type();
            if (ValueTypes.isNumber(type) || ValueTypes.isComposite(type)) {
                typesByFieldIndex.put(index, type);
            }
        }
        this.isDecimalCommaLikely = header.separator() == ';';
        Iterator<CsvRecord> records = CsvRecords.readRecords(
                new StringReader(removeIncompleteLine(sample)), header.separator(), header.isPadded());
        try {
            while (!isDecimalCommaLikely && records.hasNext()) {
                CsvRecord record = records.next();
                isDecimalCommaLikely = record.lineNumber() > header.lineNumber()
                        && listNumbers(record).stream().anyMatch(NumberParser::requiresDecimalComma);
            }
        } catch (CsvParseException _) {
            // The import reports it when it reaches that line.
        }
    }

    /** The sample can end within a number, and 1,234.5 starts with 1,2. */
    static String removeIncompleteLine(String sample) {
        return sample.length() < CsvHeader.SAMPLE_LENGTH
                ? sample
                : sample.substring(0, Math.max(sample.lastIndexOf('\n'), sample.lastIndexOf('\r')) + 1);
    }

    boolean isDecimalCommaLikely() {
        return isDecimalCommaLikely;
    }

    /** @throws TransferException if {@code record} shows that an earlier line may have been misread */
    void inspectRecord(CsvRecord record) {
        if (!isDecimalCommaLikely) {
            inspectLine(record.lineNumber(), listNumbers(record));
        }
    }

    /** As {@link #inspectRecord}, for a line with {@code numbers}. */
    void inspectLine(long lineNumber, List<String> numbers) {
        if (isDecimalCommaLikely) {
            return;
        }
        isDecimalCommaLikely = numbers.stream().anyMatch(NumberParser::requiresDecimalComma);
        if (isDecimalCommaLikely && ambiguousLineNumber > 0) {
            throw new TransferException("line " + lineNumber + " implies a decimal comma, but a point in line "
                    + ambiguousLineNumber + " was read as a decimal point; import the whole file again with"
                    + " --decimal-separator . or --decimal-separator ,");
        }
        if (ambiguousLineNumber == 0 && numbers.stream().anyMatch(NumberParser::hasAmbiguousPoint)) {
            ambiguousLineNumber = lineNumber;
        }
    }

    private List<String> listNumbers(CsvRecord record) {
        List<String> numbers = new ArrayList<>();
        typesByFieldIndex.forEach((index, type) -> {
            String text =
                    index < record.fields().size() ? record.fields().get(index).text() : "";
            if (ValueTypes.isNumber(type)) {
                numbers.add(ValueTypes.stripSpaces(text));
            } else {
                numbers.addAll(numberFinder.listNumbers(text, type));
            }
        });
        return numbers;
    }
}
