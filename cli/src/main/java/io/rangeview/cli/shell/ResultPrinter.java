package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.DataType;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.cli.value.ValueTypes;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Prints query results as one table per page, so that memory use does not grow with the result. */
final class ResultPrinter {
    private static final String DEFINITION_COLUMN = "create_statement";
    private static final ValueFormatter FORMATTER = new ValueFormatter();

    private ResultPrinter() {}

    static void printResult(ResultSet result, PrintWriter output, PrintWriter errorOutput) {
        List<String> header = new ArrayList<>();
        for (ColumnDefinition column : result.getColumnDefinitions()) {
            header.add(column.getName().asInternal());
        }
        if (!header.isEmpty()) {
            printRows(result, header, output);
        }
        result.getExecutionInfos().stream()
                .flatMap(page -> page.getWarnings().stream())
                .distinct()
                .forEach(warning -> errorOutput.println("warning: " + warning));
        errorOutput.flush();
    }

    /** Prints definitions as a script that the shell can execute, and any other result of DESCRIBE as a table. */
    static void printDescription(ResultSet result, PrintWriter output, PrintWriter errorOutput) {
        if (result.getColumnDefinitions().contains(DEFINITION_COLUMN)) {
            result.forEach(row -> output.printf("%s%n%n", row.getString(DEFINITION_COLUMN)));
        } else {
            printResult(result, output, errorOutput);
        }
    }

    private static void printRows(ResultSet result, List<String> header, PrintWriter output) {
        long rowCount = 0;
        var table = new TextTable(header);
        for (Row row : result) {
            table.addRow(formatRow(row));
            rowCount++;
            if (result.getAvailableWithoutFetching() == 0) {
                table.printTable(output);
                table = new TextTable(header);
                if (output.checkError()) {
                    return; // The reader of a pipe exited, so further pages would be discarded.
                }
            }
        }
        if (rowCount == 0) {
            table.printTable(output);
        }
        output.printf("%n(%d %s)%n", rowCount, rowCount == 1 ? "row" : "rows");
        output.flush();
    }

    private static Object[] formatRow(Row row) {
        Object[] values = new Object[row.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = TextTable.escapeControlCharacters(formatValue(row, index));
        }
        return values;
    }

    /** Formats a collection, tuple or user type as its CQL literal, and any other value as an export does. */
    private static String formatValue(Row row, int index) {
        ByteBuffer value = row.getBytesUnsafe(index);
        DataType type = row.getType(index);
        if (value != null && ValueTypes.isComposite(type)) {
            return row.codecRegistry().codecFor(type).format(row.getObject(index));
        }
        return String.valueOf(FORMATTER.formatText(value == null ? null : ByteUtils.getArray(value), type));
    }
}
