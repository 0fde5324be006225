package io.rangeview.bench.workload;

import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.report.StatisticsWindow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * The steps of a checked run, for one controlling thread. {@code NiloWorkload.connect} returns an instance.
 *
 * <p>Blocking steps retry through node failures, and throw {@link WorkloadException} when they give up or are
 * interrupted.
 */
public interface Workload extends AutoCloseable {
    /** The name of the base table, without its keyspace. */
    String BASE_TABLE_NAME = ShipmentView.getTableNameOrBase(null);

    /** The name of the view with the count and weight of each depot, without its keyspace. */
    String TOTALS_VIEW_NAME = "depot_totals";

    /** Writes every later request and answer to {@code file}, for {@link HistoryReplay}. {@link #close} completes it. */
    void recordHistory(Path file) throws IOException;

    /** Adds {@code text} to the history, if one is being recorded. May be called from any thread. */
    void recordNote(String text);

    /** Creates the keyspace and the base table, after dropping a keyspace of the same name. */
    void createTable();

    /** Creates a view, before or during traffic. It is not read until one of the next two methods is called. */
    void createView(ShipmentView view);

    /** Creates the totals view unless it exists, and returns once it answers. Later traffic and the final check read it. It needs the only client. */
    void createTotalsView();

    /** Stops reading a view and drops it. It may be created again. */
    void dropView(ShipmentView view);

    /** Reads a view that is still building: a refusal is then expected, and an incomplete answer is a violation. */
    void startReadingBuildingView(ShipmentView view);

    /** Adds a view to the page reads, the lag probes and the final check. */
    void markViewBuilt(ShipmentView view);

    /** Returns when reads across the view's token ring are answered. Cassandra also answers while it builds. */
    void waitUntilViewReadable(ShipmentView view, Duration timeout);

    /** Inserts the initial rows, and passes the number loaded to {@code progressListener} about once a second. */
    void loadRows(LongConsumer progressListener);

    /**
     * Sends view reads to all nodes in turn instead of to the replicas in the driver's token map, which lacks the ranges
     * that a node received later. A fault test needs answers from every node.
     */
    void spreadViewReadsOverAllNodes();

    /** Starts writes, reads and their checks in the background. May be called again after {@link #stopTraffic}. */
    void startTraffic(TrafficOptions options);

    /**
     * Stops every read and lag probe of the traffic while the writes go on, and returns when none is in flight. For
     * repair drills, in which a replica is wrong on purpose.
     */
    void suspendReads();

    void resumeReads();

    /** Stops the traffic, and returns when every request and lag probe has completed. */
    void stopTraffic();

    /** Opens a window that starts now. Windows may be used from any thread. */
    StatisticsWindow openStatisticsWindow();

    /** Returns all violations so far, including those of final checks. */
    Violations getViolations();

    /**
     * Stops the traffic, then compares the base table and every built view with the record. The views are scanned no
     * earlier than 10 s after the last write.
     */
    FinalCheckResult runFinalCheck();

    /** Abandons the traffic and closes the sessions. May be called from any thread. */
    @Override
    void close();
}
