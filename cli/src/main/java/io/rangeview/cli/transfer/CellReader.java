package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads rows as cells, by key or by token interval. Thread-safe. */
final class CellReader {
    private final RetryingSession session;
    private final TableLayout table;
    private final CellDecoder decoder;
    private final PreparedStatement rowQuery;
    private final PreparedStatement partitionQuery;
    private final PreparedStatement scanQuery;
    private final PreparedStatement partitionScanQuery;

    /** {@code layout} has write time columns. */
    CellReader(RetryingSession session, TableLayout layout) {
        this.session = session;
        this.table = layout.withReadableColumns();
        this.decoder = new CellDecoder(table);
        String select = "SELECT " + RowSelection.formatSelectors(table.columns()) + ", " + table.formatToken()
                + " FROM " + table.name() + " WHERE ";
        try {
            this.scanQuery = session.session().prepare(select + table.formatTokenRestriction());
        } catch (InvalidQueryException failure) {
            throw createWriteTimeRefusal(failure);
        }
        this.rowQuery = session.session().prepare(select + TableLayout.formatKeyRestriction(table.getPrimaryKey()));
        String partitionSelect = select + TableLayout.formatKeyRestriction(table.listColumns(ColumnKind.PARTITION_KEY));
        this.partitionQuery = session.session().prepare(partitionSelect + " LIMIT 1");
        this.partitionScanQuery = session.session().prepare(partitionSelect);
    }

    static TransferException createWriteTimeRefusal(InvalidQueryException failure) {
        return new TransferException(
                "cannot read the write times and TTLs (" + failure.getMessage()
                        + "); those of a collection or user type that is not frozen need Cassandra 5.0",
                failure);
    }

    /** Reads the row with the primary key {@code key}, or the static cells if that is a partition key. */
    CompletableFuture<Optional<CellRow>> readRow(List<ByteBuffer> key) {
        PreparedStatement query =
                key.size() == rowQuery.getVariableDefinitions().size() ? rowQuery : partitionQuery;
        return session.executeStatement(BoundKeys.bindKey(query, 0, key).build())
                .thenApply(result -> Stream.ofNullable(result.one())
                        .flatMap(row -> decodeRow(row, Instant.now().getEpochSecond()).stream())
                        .filter(row -> row.key().size() == key.size())
                        .findFirst());
    }

    /** Returns the rows with a token above {@code startToken} and up to {@code endToken}. */
    RowCursor openCursor(long startToken, long endToken) {
        return new RowCursor(session, scanQuery.bind(startToken, endToken), this);
    }

    RowCursor openPartitionCursor(List<ByteBuffer> partitionKey) {
        return new RowCursor(
                session, BoundKeys.bindKey(partitionScanQuery, 0, partitionKey).build(), this);
    }

    /** The last column of {@code row} is its token. */
    List<CellRow> decodeRow(Row row, long nowSeconds) {
        return decoder.decodeRecord(RowSelection.convertRow(row, table.columns(), nowSeconds), table.supportsCopies());
    }
}
