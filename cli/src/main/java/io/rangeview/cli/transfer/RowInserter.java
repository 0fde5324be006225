package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@code INSERT} for each row, or for each TTL in it. Driver timestamps rise in file order, and a retry keeps its timestamp. The
 * server orders one session's writes by timestamp, so the last of duplicate keys wins in whatever order they arrive.
 */
final class RowInserter implements RowSink {
    private final RetryingSession session;
    private final List<TableColumn> columns;
    private final Insert rowInsert;
    private final @Nullable Insert staticInsert;
    private final @Nullable ExpiringRowSplitter splitter;
    private long lastTimestampMicros;

    private record Insert(PreparedStatement statement, int[] columnIndexes) {}

    RowInserter(RetryingSession session, TableLayout table) {
        this.session = session;
        this.columns = table.columns();
        this.rowInsert = prepareInsert(session, table, column -> column.kind() != ColumnKind.EXPIRY);
        this.splitter = table.hasExpiryColumns() ? new ExpiringRowSplitter(columns) : null;
        boolean hasStaticColumns = columns.stream().anyMatch(column -> column.kind() == ColumnKind.STATIC);
        this.staticInsert = hasStaticColumns ? prepareInsert(session, table, RowInserter::belongsToPartition) : null;
    }

    /** Rejects {@code row} instead if it lacks a key. */
    @Override
    public CompletableFuture<?> writeRow(InputRow row) {
        Insert insert = getInsert(staticInsert != null && hasOnlyPartitionValues(row));
        for (int columnIndex : insert.columnIndexes()) {
            if (columns.get(columnIndex).isKey() && !row.hasValue(columnIndex)) {
                row.reject("the key column " + columns.get(columnIndex).name() + " has no value");
            }
        }
        if (row.getRejection() != null) {
            return CompletableFuture.completedFuture(null);
        }
        if (splitter == null) {
            return sendStatement(bindValues(insert, row, _ -> true));
        }
        long nowSeconds = Instant.now().getEpochSecond();
        return CompletableFuture.allOf(splitter.splitRow(row, hasOnlyPartitionValues(row), nowSeconds).stream()
                .map(part -> insertPart(row, part))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> insertPart(InputRow row, ExpiringRowSplitter.Part part) {
        Insert insert = getInsert(part.isStatic());
        BoundStatementBuilder builder = bindValues(
                insert,
                row,
                index -> columns.get(index).isKey() || part.columnIndexes().get(index));
        if (part.ttl() != ExpiringRowSplitter.DEFAULT_TTL) {
            builder = builder.setInt(insert.columnIndexes().length, part.ttl());
        }
        return sendStatement(builder);
    }

    private Insert getInsert(boolean isStatic) {
        return isStatic ? Objects.requireNonNull(staticInsert) : rowInsert;
    }

    private static BoundStatementBuilder bindValues(Insert insert, InputRow row, IntPredicate isColumnWritten) {
        BoundStatementBuilder builder = insert.statement().boundStatementBuilder();
        for (int index = 0; index < insert.columnIndexes().length; index++) {
            int columnIndex = insert.columnIndexes()[index];
            if (isColumnWritten.test(columnIndex)) {
                builder = builder.setBytesUnsafe(index, row.getValue(columnIndex));
            }
        }
        return builder;
    }

    private CompletableFuture<?> sendStatement(BoundStatementBuilder builder) {
        // Replacing a collection deletes its elements one microsecond earlier, so each row takes two.
        lastTimestampMicros =
                Math.max(lastTimestampMicros + 2, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        return session.executeStatement(
                builder.setQueryTimestamp(lastTimestampMicros).build());
    }

    /** A partition with static values and no rows is exported as one row without a clustering key. */
    private boolean hasOnlyPartitionValues(InputRow row) {
        return IntStream.range(0, columns.size())
                        .filter(index -> columns.get(index).kind() != ColumnKind.EXPIRY)
                        .allMatch(index -> belongsToPartition(columns.get(index)) || !row.hasValue(index))
                && IntStream.range(0, columns.size())
                        .anyMatch(index -> columns.get(index).kind() == ColumnKind.STATIC && row.hasValue(index));
    }

    private static boolean belongsToPartition(TableColumn column) {
        return column.kind() == ColumnKind.PARTITION_KEY || column.kind() == ColumnKind.STATIC;
    }

    private static Insert prepareInsert(RetryingSession session, TableLayout table, Predicate<TableColumn> filter) {
        List<TableColumn> selectedColumns =
                table.columns().stream().filter(filter).toList();
        String text = table.formatInsert(selectedColumns) + (table.hasExpiryColumns() ? " USING TTL ?" : "");
        return new Insert(
                session.session().prepare(text),
                selectedColumns.stream().mapToInt(table.columns()::indexOf).toArray());
    }
}
