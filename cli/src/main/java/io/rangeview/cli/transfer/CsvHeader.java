package io.rangeview.cli.transfer;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.rangeview.cli.transfer.CsvRecords.CsvRecord;
import io.rangeview.cli.transfer.CsvRecords.Field;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.NameMatcher;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The header of a CSV file: among the first records under each common separator, the one that names the most columns
 * of the table. The records above it are titles.
 *
 * @param lineNumber 0 if the options name the columns
 * @param columnIndexes for each field, the index of its column in the table, or -1
 * @param isPadded whether spaces follow the separators, as in {@code id, name}
 */
record CsvHeader(char separator, long lineNumber, List<Field> fields, List<Integer> columnIndexes, boolean isPadded) {
    static final int SAMPLE_LENGTH = 1 << 19;

    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_TITLE_RECORDS = 30;

    /** {@code sample} is the start of the file. Throws {@link TransferException} unless the header fits the table. */
    static CsvHeader findHeader(String sample, TableLayout table, InputOptions options) {
        List<String> givenNames = options.columnNames();
        List<Field> givenFields =
                givenNames.stream().map(name -> new Field(name, false)).toList();
        NameMatcher matcher = table.createMatcher();
        List<CsvHeader> candidates = new ArrayList<>();
        for (char separator : options.separator() == null ? SEPARATORS : List.of(options.separator())) {
            for (CsvRecord record : readFirstRecords(sample, separator)) {
                if (givenNames.isEmpty()) {
                    candidates.add(createHeader(separator, record.lineNumber(), record.fields(), matcher));
                } else if (record.fields().size() == givenNames.size()) {
                    candidates.add(createHeader(separator, 0, givenFields, matcher));
                }
            }
        }
        CsvHeader header = candidates.stream()
                .min(Comparator.comparingLong(candidate -> -candidate.countMatches()))
                .orElseThrow(() -> new TransferException(
                        givenNames.isEmpty()
                                ? "the file has no header"
                                : "none of the first lines has the " + givenNames.size()
                                        + " fields that --columns names"));
        header.checkColumns(table, options, sample);
        return header;
    }

    private static List<CsvRecord> readFirstRecords(String sample, char separator) {
        List<CsvRecord> records = new ArrayList<>();
        Iterator<CsvRecord> iterator = CsvRecords.readRecords(new StringReader(sample), separator, false);
        try {
            while (records.size() <= MAX_TITLE_RECORDS && iterator.hasNext()) {
                records.add(iterator.next());
            }
        } catch (CsvParseException _) {
            // Another separator, or an error that the import reports when it reaches that line.
        }
        return records;
    }

    private static CsvHeader createHeader(char separator, long lineNumber, List<Field> fields, NameMatcher matcher) {
        List<String> names = fields.stream().map(Field::text).toList();
        List<Integer> columnIndexes = names.stream()
                .map(name -> matcher.findIndex(TextFormulas.decodeText(name)))
                .toList();
        boolean isPadded = names.size() > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
        return new CsvHeader(separator, lineNumber, fields, columnIndexes, isPadded);
    }

    /** Returns whether all names are quoted, as by a program that also quotes the empty field of a null. */
    boolean isQuoted() {
        return !hasTextFormulas() && fields.stream().allMatch(Field::isQuoted);
    }

    /** Returns whether the file is from {@code export --spreadsheet}. */
    boolean hasTextFormulas() {
        return fields.stream().anyMatch(field -> TextFormulas.isTextFormula(field.text()));
    }

    /** cqlsh quotes no name, and an export quotes the first. */
    boolean isPossiblyFromCqlsh() {
        return fields.stream().noneMatch(Field::isQuoted);
    }

    private long countMatches() {
        return columnIndexes.stream().filter(index -> index >= 0).distinct().count();
    }

    private void checkColumns(TableLayout table, InputOptions options, String sample) {
        if (countMatches() == 0 && lineNumber > 0) {
            throw new TransferException(describeMissingHeader(table, sample));
        }
        String location = lineNumber == 0 ? "--columns: " : "the header in line " + lineNumber + ": ";
        List<String> names = fields.stream().map(Field::text).toList();
        for (int index = 0; index < names.size(); index++) {
            int columnIndex = columnIndexes.get(index);
            if (columnIndex < 0 && !names.get(index).isBlank() && !options.ignoresExtraColumns()) {
                throw new TransferException(location + table.describeUnknownColumn(names.get(index))
                        + "; rename it, or pass --ignore-extra-columns");
            }
            if (columnIndex >= 0 && columnIndexes.indexOf(columnIndex) < index) {
                throw new TransferException(
                        location + "column " + table.columns().get(columnIndex).name() + " is named twice");
            }
        }
        List<TableColumn> missingKeys = IntStream.range(0, table.columns().size())
                .filter(index -> !columnIndexes.contains(index))
                .mapToObj(table.columns()::get)
                .filter(TableColumn::isKey)
                .toList();
        if (!missingKeys.isEmpty()) {
            throw new TransferException(
                    location + "the key column " + TableLayout.joinNames(missingKeys) + " is missing");
        }
    }

    private static String describeMissingHeader(TableLayout table, String sample) {
        if (sample.indexOf(0) >= 0) {
            return "the file is not text in the expected encoding; save a workbook as CSV, and unpack an archive";
        }
        if (sample.stripLeading().startsWith("{")) {
            return "the file looks like JSON Lines; pass --format jsonl";
        }
        return "none of the first lines names a column of " + table.name() + " ("
                + TableLayout.joinNames(table.columns())
                + "); pass --columns for a file without a header, or --separator";
    }
}
