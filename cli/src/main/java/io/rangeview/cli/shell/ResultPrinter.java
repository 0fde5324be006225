package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rangeview.cli.console.TextTable;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints query results as one table per page, so that memory use does not grow with the result. */
final class ResultPrinter {
    private static final String DEFINITION_COLUMN = "create_statement";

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
            Object value = row.isNull(index) ? null : row.getObject(index);
            values[index] = TextTable.escapeControlCharacters(
                    switch (value) {
                        case null -> "null";
                        case String text -> text;
                        default ->
                            removeQuotes(row.codecRegistry()
                                    .codecFor(row.getType(index))
                                    .format(value));
                    });
        }
        return values;
    }

    /** Removes the quotes that a CQL literal has around dates, times and addresses. */
    private static String removeQuotes(String literal) {
        return literal.startsWith("'") ? literal.substring(1, literal.length() - 1) : literal;
    }
}
