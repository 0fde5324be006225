package io.rangeview.bench.shape;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.bench.report.CpuMeter;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.DriverSessions;
import io.rangeview.bench.workload.SchemaChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Measures shapes one after another. Each has new tables, and no other shape's tables exist meanwhile. */
public final class ShapeBenchmark implements AutoCloseable {
    public static final String KEYSPACE = "rangeview_shapes";

    private final List<CqlSession> sessions = new ArrayList<>();
    private final List<ProcessHandle> serverProcesses;
    private int tableCount;

    /** Opens the sessions. {@code serverPids} are the local processes whose CPU time is reported. */
    public ShapeBenchmark(ConnectionOptions connection, List<Long> serverPids) {
        serverProcesses = CpuMeter.findProcesses(serverPids);
        try {
            while (sessions.size() < connection.sessionCount()) {
                sessions.add(DriverSessions.openSession(connection, KEYSPACE));
            }
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /**
     * Creates and loads the shape's tables, runs its traffic, and compares the tables with the record.
     *
     * @throws io.rangeview.bench.history.WorkloadException on a wrong answer, and then leaves the tables in place
     */
    public ShapeResult measureShape(Shape shape, Duration warmUpTime, Duration measuredTime) {
        CqlSession session = sessions.getFirst();
        // The driver caches prepared statements by their text, so a table name is not used twice.
        var schema = new ShapeSchema(KEYSPACE + ".table" + ++tableCount, shape.getLayout());
        SchemaChanges.recreateKeyspace(session, KEYSPACE);
        schema.formatCreateStatements().forEach(cql -> SchemaChanges.changeSchema(session, cql));
        var run = new ShapeRun(shape, schema, sessions);
        run.loadRows();
        run.measureTraffic(warmUpTime, List.of());
        ShapeResult result = run.measureTraffic(measuredTime, serverProcesses);
        run.checkTables();
        SchemaChanges.dropKeyspace(session, KEYSPACE);
        return result;
    }

    @Override
    public void close() {
        sessions.forEach(CqlSession::close);
    }
}
