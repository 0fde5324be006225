package io.rangeview.bench.differential;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.FunctionFailureException;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import io.rangeview.bench.workload.DriverSessions;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongUnaryOperator;

/** Sends the steps of scenarios to one server. Thread-safe. */
public final class Server implements AutoCloseable {
    static final String INVALID = "InvalidQueryException";

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PAGE_SIZE = 4;

    private final CqlSession session;

    /** Creates {@code keyspace} and the user types of the scenarios, unless they exist. */
    public Server(InetSocketAddress address, String keyspace) {
        session = CqlSession.builder()
                .addContactPoint(address)
                .withConfigLoader(createConfiguration())
                .build();
        session.execute("CREATE KEYSPACE IF NOT EXISTS " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        session.execute("USE " + keyspace);
        Scenario.listTypeDefinitions().forEach(session::execute);
    }

    public CqlSession getSession() {
        return session;
    }

    public Outcome executeStep(Step step) {
        List<String> lines = new ArrayList<>();
        try {
            List<BatchableStatement<?>> statements = new ArrayList<>();
            for (String text : step.statements()) {
                statements.add(
                        step.isPrepared()
                                ? bindValues(text, lines)
                                : SimpleStatement.newInstance(Step.formatWithLiterals(text)));
            }
            ResultSet result = session.execute(
                    switch (step.kind()) {
                        case STATEMENT -> statements.getFirst();
                        case LOGGED_BATCH -> BatchStatement.newInstance(BatchType.LOGGED, statements);
                        case COUNTER_BATCH -> BatchStatement.newInstance(BatchType.COUNTER, statements);
                        case UNLOGGED_BATCH -> BatchStatement.newInstance(BatchType.UNLOGGED, statements);
                    });
            lines.add("columns: " + formatColumns(result.getColumnDefinitions()));
            result.forEach(row -> lines.add(formatRow(row)));
            return new Outcome(lines, null);
        } catch (DriverException | IllegalArgumentException exception) {
            // Rangeview reports a function that fails, as on division by zero, as an invalid request.
            String errorClass = exception instanceof FunctionFailureException
                    ? INVALID
                    : exception.getClass().getSimpleName();
            return new Outcome(List.of(errorClass), String.valueOf(exception.getMessage()));
        }
    }

    /** Returns the values as CQL literals. Timestamps from the server's clock and remaining TTLs are rounded. */
    public static String formatRow(Row row) {
        StringJoiner text = new StringJoiner(" | ");
        for (int index = 0; index < row.size(); index++) {
            ColumnDefinition column = row.getColumnDefinitions().get(index);
            String name = column.getName().asInternal();
            ByteBuffer bytes = row.getBytesUnsafe(index);
            if (bytes == null) {
                text.add("null");
            } else if (name.matches("(max)?writetime\\(.*")) {
                text.add(formatNumbers(bytes, column, micros -> Math.min(micros, Scenario.MAX_TIMESTAMP_MICROS + 1)));
            } else if (name.startsWith("ttl(")) {
                text.add(formatNumbers(bytes, column, seconds -> Math.ceilDiv(seconds - 1, Scenario.TTL_UNIT_SECONDS)));
            } else {
                text.add(row.codecRegistry().codecFor(column.getType()).format(row.getObject(index)));
            }
        }
        return text.toString();
    }

    @Override
    public void close() {
        session.close();
    }

    private BoundStatement bindValues(String text, List<String> lines) {
        PreparedStatement statement = session.prepare(Step.formatWithMarkers(text));
        lines.add("variables: " + formatColumns(statement.getVariableDefinitions()));
        BoundStatementBuilder builder = statement.boundStatementBuilder();
        List<String> literals = Step.listValues(text);
        for (int index = 0; index < literals.size(); index++) {
            TypeCodec<Object> codec = builder.codecRegistry().codecFor(builder.getType(index));
            if (!literals.get(index).equals(Step.UNSET)) {
                builder = builder.set(index, codec.parse(literals.get(index)), codec);
            }
        }
        return builder.build();
    }

    /** Formats a number, or a list of numbers that may be null, which the driver's codecs refuse. */
    private static String formatNumbers(ByteBuffer bytes, ColumnDefinition column, LongUnaryOperator rounding) {
        ByteBuffer buffer = bytes.duplicate();
        boolean isList = column.getType() instanceof ListType;
        List<String> numbers = new ArrayList<>();
        for (int remainingCount = isList ? buffer.getInt() : 1; remainingCount > 0; remainingCount--) {
            int length = isList ? buffer.getInt() : buffer.remaining();
            numbers.add(
                    length < 0
                            ? "null"
                            : String.valueOf(
                                    rounding.applyAsLong(length == Long.BYTES ? buffer.getLong() : buffer.getInt())));
        }
        return isList ? numbers.toString() : numbers.getFirst();
    }

    private static String formatColumns(ColumnDefinitions columns) {
        StringJoiner text = new StringJoiner(", ");
        columns.forEach(column ->
                text.add(column.getName().asInternal() + " " + column.getType().asCql(false, true)));
        return text.toString();
    }

    /** The server assigns timestamps, because Cassandra cannot order its conditional writes among the driver's. */
    private static DriverConfigLoader createConfiguration() {
        return DriverSessions.configureStockDriver()
                .withString(DefaultDriverOption.TIMESTAMP_GENERATOR_CLASS, "ServerSideTimestampGenerator")
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                .withInt(DefaultDriverOption.REQUEST_PAGE_SIZE, PAGE_SIZE)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_SET_KEYSPACE_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, TIMEOUT)
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                .withBoolean(DefaultDriverOption.REQUEST_WARN_IF_SET_KEYSPACE, false)
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
    }
}
