package io.rangeview.cli.transfer;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.rangeview.cli.transfer.CsvRecords.CsvRecord;
import io.rangeview.cli.transfer.CsvRecords.Field;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.NameMatcher;
import io.rangeview.cli.value.ValueParser;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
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

    static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final Pattern PLAIN_NAME = Pattern.compile("\\w+");

    /** Finds a separator or line end without an adjacent NUL character. Text in UTF-16 or UTF-32 has one beside each. */
    private static final Pattern NARROW_DELIMITER = Pattern.compile("(?<!\\x00)[\\r\\n,;\\t|](?!\\x00)");

    /** Finds a delimiter in UTF-16: before an ASCII character, or beside a letter from U+0100 to U+08FF, whose high byte is a control character. */
    private static final Pattern UTF_16_DELIMITER =
            Pattern.compile("[\\n,;\\t|]\\x00[\\w\"]\\x00|\\x00[\\n,;\\t|][\\x01-\\x08]|[\\x01-\\x08][\\n,;\\t|]\\x00");

    private static final String WIDE_ENCODING_MESSAGE =
            "the file has NUL characters, like UTF-16 without a byte order mark; pass --encoding, such as UTF-16LE or UTF-16BE";
    private static final int MAX_TITLE_RECORDS = 30;

    /** {@code sample} is the start of the file. Throws {@link TransferException} unless the header fits the table. */
    static CsvHeader findHeader(String sample, TableLayout table, InputOptions options) {
        if (hasWideEncoding(sample, options.columnNames().isEmpty())) {
            throw new TransferException(WIDE_ENCODING_MESSAGE);
        }
        List<Character> separators =
                new ArrayList<>(options.separator() == null ? SEPARATORS : List.of(options.separator()));
        if (options.format() == FileFormat.TSV) {
            separators.sort(Comparator.comparing(separator -> separator != '\t'));
        }
        List<Field> givenFields = options.columnNames().stream()
                .map(name -> new Field(name, false))
                .toList();
        NameMatcher matcher = table.createMatcher();
        CsvHeader header = givenFields.isEmpty()
                ? findHeaderRecord(sample, separators, matcher)
                : createHeader(findSeparator(sample, separators, options), 0, givenFields, matcher);
        header.checkColumns(table, options, sample);
        if (!options.skipsTitles()) {
            new TitleCheck(header, table, new ValueParser(options.notation())).checkTitles(sample);
        }
        return header;
    }

    /**
     * One byte of a letter can look like a narrow delimiter, as in U+043B. The NUL characters of a header then show the encoding. Without a header, a UTF-16
     * delimiter for every tenth line does.
     */
    private static boolean hasWideEncoding(String sample, boolean hasHeader) {
        if (sample.indexOf(0) < 0) {
            return false;
        }
        long wideDelimiterCount = UTF_16_DELIMITER.matcher(sample).results().count();
        return !NARROW_DELIMITER.matcher(sample).find()
                || (!hasHeader && 10 * wideDelimiterCount >= sample.lines().count());
    }

    /** Names match without their punctuation, so {@code id;} names a column under any separator. */
    private static CsvHeader findHeaderRecord(String sample, List<Character> separators, NameMatcher matcher) {
        return separators.stream()
                .flatMap(separator -> readFirstRecords(sample, separator).stream()
                        .map(record -> createHeader(separator, record.lineNumber(), record.fields(), matcher)))
                .min(Comparator.comparingLong((CsvHeader candidate) -> -candidate.countMatches())
                        .thenComparingLong(CsvHeader::lineNumber)
                        .thenComparing(CsvHeader::hasUnquotedSeparator))
                .orElseThrow(() -> new TransferException("the file has no header"));
    }

    /** Returns the separator that gives the most records of a file without a header the fields of {@code --columns}. */
    private static char findSeparator(String sample, List<Character> separators, InputOptions options) {
        int fieldCount = options.columnNames().size();
        // Every separator that a file lacks gives one field.
        List<Character> candidates =
                fieldCount == 1 || options.format() == FileFormat.TSV ? separators.subList(0, 1) : separators;
        NavigableMap<Long, List<Character>> separatorsByRecordCount = new TreeMap<>();
        for (char separator : candidates) {
            long recordCount = readFirstRecords(sample, separator).stream()
                    .filter(record -> record.fields().size() == fieldCount)
                    .count();
            separatorsByRecordCount
                    .computeIfAbsent(recordCount, _ -> new ArrayList<>())
                    .add(separator);
        }
        Map.Entry<Long, List<Character>> best = separatorsByRecordCount.lastEntry();
        if (best.getKey() == 0) {
            throw new TransferException("none of the first lines has the " + fieldCount
                    + " fields that --columns names; check them, or pass --separator");
        }
        if (best.getValue().size() > 1) {
            throw new TransferException("several separators give the first lines the " + fieldCount
                    + " fields that --columns names; pass --separator");
        }
        return best.getValue().getFirst();
    }

    static List<CsvRecord> readFirstRecords(String sample, char separator) {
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

    static CsvHeader createHeader(char separator, long lineNumber, List<Field> fields, NameMatcher matcher) {
        List<String> names = fields.stream().map(Field::text).toList();
        List<Integer> columnIndexes = names.stream()
                .map(name -> matcher.findIndex(TextFormulas.decodeText(name)))
                .toList();
        return new CsvHeader(separator, lineNumber, fields, columnIndexes, arePadded(fields));
    }

    private static boolean arePadded(List<Field> fields) {
        return fields.size() > 1
                && fields.stream().skip(1).allMatch(field -> field.text().startsWith(" "));
    }

    /** Returns the header of a concatenated file, whose {@code record} has the names of this one. */
    CsvHeader createRepetition(CsvRecord record) {
        List<Field> newFields = new ArrayList<>(record.fields());
        // The parser keeps the quotes that follow a byte order mark.
        if (newFields.getFirst().text().startsWith("\ufeff\"")) {
            newFields.set(0, new Field(fields.getFirst().text(), true));
        }
        return new CsvHeader(separator, record.lineNumber(), newFields, columnIndexes, arePadded(newFields));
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

    /** {@link RowEncoder} quotes a single name, and of several fields at least one but never all. Only the first may need no quotes. */
    boolean isPossiblyFromExport() {
        return !isPossiblyFromCqlsh()
                && (fields.size() == 1 || !isQuoted())
                && fields.stream()
                        .skip(1)
                        .noneMatch(field -> field.isQuoted()
                                && PLAIN_NAME.matcher(field.text()).matches());
    }

    private boolean hasUnquotedSeparator() {
        return fields.stream()
                .anyMatch(field -> !field.isQuoted()
                        && SEPARATORS.stream().anyMatch(other -> field.text().indexOf(other) >= 0));
    }

    long countMatches() {
        return columnIndexes.stream().filter(index -> index >= 0).distinct().count();
    }

    private void checkColumns(TableLayout table, InputOptions options, String sample) {
        if (countMatches() == 0 && lineNumber > 0) {
            throw new TransferException(describeMissingHeader(table, sample));
        }
        if (fields.stream().anyMatch(field -> field.text().indexOf(0) >= 0)) {
            throw new TransferException(WIDE_ENCODING_MESSAGE);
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
        List<TableColumn> missingKeys = listMissingKeys(table);
        if (!missingKeys.isEmpty()) {
            throw new TransferException(
                    location + "the key column " + TableLayout.joinNames(missingKeys) + " is missing");
        }
    }

    List<TableColumn> listMissingKeys(TableLayout table) {
        return IntStream.range(0, table.columns().size())
                .filter(index -> !columnIndexes.contains(index))
                .mapToObj(table.columns()::get)
                .filter(TableColumn::isKey)
                .toList();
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
