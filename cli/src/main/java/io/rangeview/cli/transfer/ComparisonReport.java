package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.cli.value.ValueTypes;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Counts and prints the differences that a comparison finds. Thread-safe. */
final class ComparisonReport {
    private final TableLayout table;
    private final long maxDifferenceCount;
    private final PrintWriter output;
    private final ValueFormatter formatter = new ValueFormatter();
    private final LongAdder rowCount = new LongAdder();
    private long differenceCount;
    private long undecidedCount;
    private long fixedCount;

    ComparisonReport(TableLayout table, long maxDifferenceCount, PrintWriter output) {
        this.table = table;
        this.maxDifferenceCount = maxDifferenceCount;
        this.output = output;
    }

    void countSourceRow() {
        rowCount.increment();
    }

    /** @throws TransferException if the row is one more than the maximum */
    synchronized void countDifferentRow(boolean isStable) {
        if (differenceCount + undecidedCount >= maxDifferenceCount) {
            throw new TransferException("more than " + maxDifferenceCount + " rows differ (--max-differences)");
        }
        if (isStable) {
            differenceCount++;
        } else {
            undecidedCount++;
        }
    }

    void printRow(List<RowVerifier.Difference> differences) {
        printLine(
                differences.getFirst().key(),
                differences.stream().map(this::describeDifference).distinct().collect(Collectors.joining("; ")));
    }

    /** Counts and prints a key that {@code sourceRowCount} rows of the source have in different encodings. */
    void addMergedRow(List<ByteBuffer> key, int sourceRowCount) {
        countDifferentRow(true);
        printLine(
                key,
                "the source has " + sourceRowCount + " rows with different encodings of this key, which are one row in"
                        + " Rangeview; delete all but one in the source");
    }

    void printLine(List<ByteBuffer> key, String description) {
        output.println(TextTable.escapeControlCharacters(formatKey(key) + ": " + description));
    }

    synchronized void countFix() {
        fixedCount++;
    }

    synchronized boolean hasDifferences() {
        return differenceCount + undecidedCount > 0;
    }

    synchronized String describeCounts() {
        long comparedCount = rowCount.sum();
        return String.format(
                Locale.ROOT,
                "%,d %s: %,d different, %,d undecided, %,d fixed",
                comparedCount,
                comparedCount == 1 ? "row" : "rows",
                differenceCount,
                undecidedCount,
                fixedCount);
    }

    private String describeDifference(RowVerifier.Difference difference) {
        String prefix = difference.isStable() ? "" : "undecided, because it keeps changing: ";
        boolean isStatic = difference.key().size() < table.getPrimaryKey().size();
        if (!isStatic && difference.columnIndexes().contains(RowDifferences.EXISTENCE)) {
            return prefix + (difference.rows().source() == null ? "only in the target" : "only in the source");
        }
        List<TableColumn> columns = difference.columnIndexes().tailSet(0).stream()
                .map(table.columns()::get)
                .toList();
        return prefix
                + (columns.isEmpty()
                        ? "different TTL of the row"
                        : "different value or TTL in " + TableLayout.joinNames(columns));
    }

    private String formatKey(List<ByteBuffer> key) {
        var text = new StringJoiner(", ");
        for (int index = 0; index < key.size(); index++) {
            TableColumn column = table.getPrimaryKey().get(index);
            String value = formatter.formatText(ByteUtils.getArray(key.get(index)), column.type());
            text.add(column.name().asCql(true) + " = "
                    + (ValueTypes.isText(column.type()) ? TypeCodecs.TEXT.format(value) : value));
        }
        return text.toString();
    }
}
