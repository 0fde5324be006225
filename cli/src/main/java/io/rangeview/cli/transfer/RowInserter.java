package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueTypes;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one {@code INSERT} for each row, or for each TTL in it. Of duplicate keys the last wins ({@link WriteBatcher}). */
final class RowInserter implements RowSink {
    private final RetryingSession session;
    private final List<TableColumn> columns;
    private final Insert rowInsert;
    private final @Nullable Insert staticInsert;
    private final @Nullable ExpiringRowSplitter splitter;
    private final WriteBatcher batcher;
    private final InstantSource clock;
    private final int[] conflictKeyIndexes;

    private record Insert(PreparedStatement statement, int[] columnIndexes) {}

    RowInserter(RetryingSession session, TableLayout table, WriteBatcher batcher, InstantSource clock) {
        this.clock = clock;
        this.session = session;
        this.batcher = batcher;
        this.columns = table.columns();
        this.rowInsert = prepareInsert(session, table, TableColumn::isInTable);
        this.splitter = table.hasExpiryColumns() ? new ExpiringRowSplitter(columns) : null;
        boolean hasStaticColumns = columns.stream().anyMatch(column -> column.kind() == ColumnKind.STATIC);
        this.staticInsert = hasStaticColumns ? prepareInsert(session, table, RowInserter::belongsToPartition) : null;
        this.conflictKeyIndexes = IntStream.range(0, columns.size())
                .filter(index -> isInConflictKey(columns.get(index), hasStaticColumns))
                .toArray();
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
            BoundStatement statement = bindValues(insert, row, _ -> true).build();
            return sendStatement(row, statement, () -> Optional.of(statement));
        }
        long nowSeconds = clock.instant().getEpochSecond();
        return CompletableFuture.allOf(splitter.splitRow(row, hasOnlyPartitionValues(row), nowSeconds).stream()
                .map(part -> insertPart(row, part, nowSeconds))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Each attempt binds the part again, because its TTL counts from {@code splitSeconds}. */
    private CompletableFuture<?> insertPart(InputRow row, ExpiringRowSplitter.Part part, long splitSeconds) {
        return sendStatement(
                row,
                bindPart(row, part),
                () -> Optional.ofNullable(part.advanceTime(row, clock.instant().getEpochSecond() - splitSeconds))
                        .map(remainingPart -> bindPart(row, remainingPart)));
    }

    private BoundStatement bindPart(InputRow row, ExpiringRowSplitter.Part part) {
        Insert insert = getInsert(part.isStatic());
        BoundStatementBuilder builder = bindValues(
                insert,
                row,
                index -> columns.get(index).isKey() || part.columnIndexes().get(index));
        if (part.ttl() != ExpiringRowSplitter.DEFAULT_TTL) {
            builder = builder.setInt(insert.columnIndexes().length, part.ttl());
        }
        return builder.build();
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

    private CompletableFuture<?> sendStatement(
            InputRow row, BoundStatement statement, Supplier<Optional<BoundStatement>> attemptBinder) {
        List<ByteBuffer> conflictKey = new ArrayList<>(conflictKeyIndexes.length);
        for (int columnIndex : conflictKeyIndexes) {
            conflictKey.add(Objects.requireNonNull(row.getValue(columnIndex)));
        }
        return batcher.addOrderedWrite(new WriteBatcher.Write(
                conflictKey,
                List.of(statement),
                micros -> attemptBinder
                        .get()
                        .map(attempt -> session.session().executeAsync(attempt.setQueryTimestamp(micros)))
                        .orElseGet(() -> CompletableFuture.completedFuture(null))));
    }

    /**
     * Returns whether rows whose bytes differ in {@code column} share no cell. The rows of a partition share its static cells, and equal
     * decimals or composite values can have different encodings.
     */
    private static boolean isInConflictKey(TableColumn column, boolean hasStaticColumns) {
        return (hasStaticColumns ? column.kind() == ColumnKind.PARTITION_KEY : column.isKey())
                && !ValueTypes.isComposite(column.type())
                && !column.type().equals(DataTypes.DECIMAL);
    }

    /** A partition with static values and no rows is exported as one row without a clustering key. */
    private boolean hasOnlyPartitionValues(InputRow row) {
        return IntStream.range(0, columns.size())
                        .filter(index -> columns.get(index).isInTable())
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
