package io.rangeview.bench.shape;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.workload.Retries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Sends one shape's requests through one session. Each call blocks, and repeats its request until it succeeds. */
final class ShapeClient {
    private static final int SCAN_PAGE_BYTES = 1 << 20;

    private final CqlSession session;
    private final ShapeSchema schema;
    private final CellRecord record;
    private final Map<ColumnRange, PreparedStatement> updates = new ConcurrentHashMap<>();
    private final PreparedStatement rowRead;
    private final PreparedStatement pageRead;
    private final LongAdder retryCount = new LongAdder();

    private record ColumnRange(int firstColumn, int endColumn) {}

    ShapeClient(CqlSession session, ShapeSchema schema, CellRecord record) {
        this.session = session;
        this.schema = schema;
        this.record = record;
        rowRead = prepareStatement(schema.formatRowRead());
        pageRead = prepareStatement(schema.formatPageRead());
    }

    /** Returns the number of repeated requests since the previous call. */
    long takeRetryCount() {
        return retryCount.sumThenReset();
    }

    void sendWrite(CellRecord.Write write, boolean isPrepared) {
        PreparedStatement update = getUpdate(new ColumnRange(
                write.firstColumn(), write.firstColumn() + write.values().size()));
        List<ByteBuffer> values = new ArrayList<>(write.values());
        values.addAll(record.getKey(write.rowIndex()));
        Statement<?> statement = isPrepared ? bindValues(update, values) : inlineValues(update, values);
        Retries.callWithRetries("write", () -> attemptWrite(write, statement));
    }

    /** Reads and checks a base row, which must have no write in flight. */
    void readRow(int rowIndex) {
        var checker = new AnswerChecker(record, 1);
        for (Row row : executeStatement("read a row", bindValues(rowRead, record.getKey(rowIndex)))) {
            checker.checkRow(row::getBytesUnsafe);
        }
        String difference = checker.hasSeenRow(rowIndex) ? checker.findDifference() : "the row is absent";
        if (difference != null) {
            throw new WorkloadException("the read of row " + rowIndex + " is wrong: " + difference);
        }
    }

    /** Reads and checks a partition of the first view, which must be unchanged since the load. */
    void readPage(int viewKey) {
        var checker = new AnswerChecker(record, record.getLoadedRowCount(viewKey));
        for (Row row : executeStatement("read a page", pageRead.bind(viewKey))) {
            if (row.getInt(0) != viewKey) {
                throw new WorkloadException("the page of key " + viewKey + " has a row of key " + row.getInt(0));
            }
            checker.checkRow(row::getBytesUnsafe);
        }
        String difference = checker.findDifference();
        if (difference != null) {
            throw new WorkloadException("the page of key " + viewKey + " is wrong: " + difference);
        }
    }

    /** Passes the rows of an inclusive token range to {@code checker}. */
    void scanRange(int viewIndex, long firstToken, long lastToken, AnswerChecker checker) {
        TableLayout layout = schema.layout();
        Statement<?> statement = prepareStatement(schema.formatScan(viewIndex))
                .bind(firstToken, lastToken)
                .setPageSize(SCAN_PAGE_BYTES / (layout.valueColumnCount() * layout.valueByteCount()));
        ByteBuffer pagingState = null;
        do {
            ResultSet page =
                    executeStatement("scan " + schema.getTableName(viewIndex), statement.setPagingState(pagingState));
            pagingState = page.getExecutionInfo().getPagingState();
            // Iterating past the page would fetch the next one without retries.
            var rows = page.iterator();
            for (int remainingCount = page.getAvailableWithoutFetching(); remainingCount > 0; remainingCount--) {
                checker.checkRow(rows.next()::getBytesUnsafe);
            }
        } while (pagingState != null);
    }

    private PreparedStatement getUpdate(ColumnRange columns) {
        return updates.computeIfAbsent(
                columns, _ -> prepareStatement(schema.formatUpdate(columns.firstColumn(), columns.endColumn())));
    }

    private PreparedStatement prepareStatement(String cql) {
        return Retries.callWithRetries("prepare " + cql, () -> session.prepare(cql));
    }

    private ResultSet executeStatement(String description, Statement<?> statement) {
        return Retries.callWithRetries(description, () -> attemptStatement(statement));
    }

    /** Returns false if Rangeview refuses a retry that a later write of its cell has overtaken. The record expects the later value. */
    private boolean attemptWrite(CellRecord.Write write, Statement<?> statement) {
        try {
            attemptStatement(statement.setQueryTimestamp(write.timestampMicros()));
            return true;
        } catch (InvalidQueryException refusal) {
            if (!String.valueOf(refusal.getMessage()).contains("is below timestamp") || !record.isSuperseded(write)) {
                throw refusal;
            }
            return false;
        }
    }

    private ResultSet attemptStatement(Statement<?> statement) {
        try {
            return session.execute(statement);
        } catch (RuntimeException exception) {
            retryCount.increment();
            throw exception;
        }
    }

    private static Statement<?> bindValues(PreparedStatement statement, List<ByteBuffer> values) {
        BoundStatementBuilder builder = statement.boundStatementBuilder();
        for (int index = 0; index < values.size(); index++) {
            builder = builder.setBytesUnsafe(index, values.get(index));
        }
        return builder.build();
    }

    /** Replaces the bind markers with literals, so that almost every statement has a new text. */
    private Statement<?> inlineValues(PreparedStatement update, List<ByteBuffer> values) {
        var cql = new StringBuilder(update.getQuery());
        for (int index = values.size() - 1; index >= 0; index--) {
            TypeCodec<Object> codec = session.getContext()
                    .getCodecRegistry()
                    .codecFor(update.getVariableDefinitions().get(index).getType());
            Object value = codec.decode(values.get(index), session.getContext().getProtocolVersion());
            int markerOffset = cql.lastIndexOf("?");
            cql.replace(markerOffset, markerOffset + 1, codec.format(value));
        }
        return SimpleStatement.newInstance(cql.toString());
    }
}
