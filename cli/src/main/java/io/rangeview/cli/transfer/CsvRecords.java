package io.rangeview.cli.transfer;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Adapts FastCSV to records that tell quoted fields from unquoted ones. */
final class CsvRecords extends CsvCallbackHandler<CsvRecords.CsvRecord> {
    private static final int MAX_FIELD_COUNT = 16_384;

    private List<Field> fields = new ArrayList<>();
    private long lineNumber;
    private long characterCount;

    record Field(String text, boolean isQuoted) {
        boolean isBlank() {
            return !isQuoted && text.isBlank();
        }
    }

    /** @param characterCount includes one separator for each field */
    record CsvRecord(long lineNumber, List<Field> fields, long characterCount) {}

    private CsvRecords() {}

    /** With {@code isPadded}, spaces may surround a quoted field. */
    static Iterator<CsvRecord> readRecords(Reader reader, char separator, boolean isPadded) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(isPadded)
                .maxBufferSize(RowSource.MAX_RECORD_LENGTH)
                .build(new CsvRecords(), reader)
                .iterator();
    }

    @Override
    protected void beginRecord(long startingLineNumber) {
        fields = new ArrayList<>(fields.size());
        lineNumber = startingLineNumber;
        characterCount = 0;
    }

    @Override
    protected void addField(char[] buffer, int offset, int length, boolean isQuoted) {
        characterCount += length;
        if (fields.size() == MAX_FIELD_COUNT || characterCount > RowSource.MAX_RECORD_LENGTH) {
            throw new IllegalArgumentException("it has more than " + MAX_FIELD_COUNT + " fields or "
                    + RowSource.MAX_RECORD_LENGTH + " characters");
        }
        fields.add(new Field(new String(buffer, offset, length), isQuoted));
    }

    @Override
    protected void setComment(char[] buffer, int offset, int length) {}

    @Override
    protected void setEmpty() {}

    @Override
    protected RecordType getRecordType() {
        return fields.isEmpty() ? RecordType.EMPTY : RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
        return fields.size();
    }

    @Override
    protected CsvRecord buildRecord() {
        return new CsvRecord(lineNumber, fields, characterCount + fields.size());
    }
}
