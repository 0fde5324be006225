package io.rangeview.cli.transfer;

import io.rangeview.cli.transfer.CsvRecords.CsvRecord;
import io.rangeview.cli.transfer.CsvRecords.Field;
import io.rangeview.cli.value.NameMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the headers of further CSV files that were concatenated to the first. */
final class RepeatedHeaderDetector {
    private static final int MAX_NAME_LENGTH = 1024;
    static final String BYTE_ORDER_MARK = "\ufeff";

    private final CsvHeader header;
    private final List<String> headerNames;
    private final Set<String> knownNames;
    private final List<String> keyNames = new ArrayList<>();
    private final boolean isPossiblyExport;
    private boolean hasHeaderLine;

    RepeatedHeaderDetector(CsvHeader header, TableLayout table) {
        this.header = header;
        this.hasHeaderLine = header.lineNumber() > 0;
        this.headerNames = normalizeNames(header.fields());
        this.knownNames = new HashSet<>(headerNames);
        this.isPossiblyExport = !header.isPossiblyFromCqlsh() && !header.isQuoted();
        for (TableLayout.TableColumn column : table.columns()) {
            String name = NameMatcher.normalizeName(column.name().asInternal());
            knownNames.add(name);
            if (column.isKey()) {
                keyNames.add(name);
            }
        }
    }

    /** Throws {@link TransferException} at what may be data, or a header that gives the following fields another meaning. */
    boolean isHeader(CsvRecord record) {
        List<Field> fields = record.fields();
        if (fields.equals(header.fields())) {
            // In a list without a header, one value may equal the name of its column.
            hasHeaderLine |= record.lineNumber() == 1;
            return hasHeaderLine || fields.size() > 1;
        }
        String firstText = fields.getFirst().text();
        if (header.lineNumber() == 0
                || firstText.length() > MAX_NAME_LENGTH
                || !knownNames.contains(NameMatcher.normalizeName(firstText))) {
            return false;
        }
        // An export quotes all text, but not all names. And a single value, such as ID, easily resembles its column's
        // name.
        boolean isData = (isPossiblyExport && fields.stream().allMatch(field -> field.isQuoted() || field.isBlank()))
                || headerNames.size() < 2;
        if (isData && (fields.getFirst().isQuoted() || !firstText.startsWith(BYTE_ORDER_MARK))) {
            return false;
        }
        List<String> names = normalizeNames(fields);
        if (names.isEmpty() || !knownNames.containsAll(names) || !names.containsAll(keyNames)) {
            return false;
        }
        if (listNames(fields).equals(listNames(header.fields()))) {
            return true;
        }
        if (names.size() > 1 && Set.copyOf(names).size() == names.size()) {
            throw new TransferException(
                    "line " + record.lineNumber()
                            + " looks like a header that differs from the first; import each file by itself, or pass --columns if the line is data");
        }
        return false;
    }

    private static List<String> normalizeNames(List<Field> fields) {
        return listNames(fields).stream().map(NameMatcher::normalizeName).toList();
    }

    /** Omits the blank fields at the end. The parser keeps the quotes that follow a byte order mark. */
    private static List<String> listNames(List<Field> fields) {
        return fields.reversed().stream()
                .dropWhile(field -> field.text().isBlank())
                .map(field -> field.text()
                        .replace(BYTE_ORDER_MARK, "")
                        .replace("\"", "")
                        .strip())
                .toList()
                .reversed();
    }
}
