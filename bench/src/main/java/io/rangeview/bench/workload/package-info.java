/**
 * Generates the nilo workload and sends it through the driver.
 *
 * <h2>Workload</h2>
 *
 * <p>The table {@code shipments} is keyed by {@code shipment_id}, and has 300 bytes of small columns and a random
 * 6,400-byte {@code manifest}. The views {@code shipments_by_driver} and {@code shipments_by_depot} cluster by
 * {@code shipment_id}. They select every column in the profile {@code full}, and omit the manifest in
 * {@code projected}. In {@code small}, the table has no manifest. The replication factor is 3, or the node count if
 * that is lower.
 *
 * <table>
 *   <caption>Traffic</caption>
 *   <tr><th>Traffic<th>Share<th>Detail
 *   <tr><td>Driver move
 *       <td>22% of writes
 *       <td>Zipf 0.99 over one driver per 120 loaded rows. One move in 50 sets null
 *   <tr><td>Depot move
 *       <td>11%
 *       <td>Zipf 0.8 over one depot per 400,000 loaded rows, at least 200
 *   <tr><td>Small update
 *       <td>61%
 *       <td>Equally often {@code status} with {@code estimated_arrival}, {@code location}, or {@code notes}
 *   <tr><td>Insert, delete
 *       <td>5%, 1%
 *       <td>3% each with {@code --constant-rows}
 *   <tr><td>Driver page
 *       <td>15 per 150 writes
 *       <td>Up to 120 rows, small columns
 *   <tr><td>Depot page
 *       <td>1 per 150 writes
 *       <td>Up to 500 rows, small columns
 * </table>
 *
 * <ul>
 *   <li>The newest tenth of the undeleted rows takes 80% of the updates and deletes. A row has one write in flight at a
 *       time, so a table with fewer than about 20 rows per request in flight gets less skew. With
 *       {@code --key-distribution uniform}, all rows are equally likely, so no cache can hold a busy part. Drivers and
 *       depots keep their skew.
 *   <li>Pages draw their key from the same Zipf distributions, and start at a random position that leaves about a full
 *       page. Shipment ids are scattered, so each page has hot and cold rows.
 *   <li>Statements are prepared, unbatched and at {@code LOCAL_QUORUM}, with the driver's default routing, retries and
 *       timestamps.
 *   <li>With a numeric {@code --rate}, latency counts from a request's scheduled time, even if the client sends it
 *       late. {@code --rate max} keeps a fixed number of writes and page reads in flight.
 * </ul>
 *
 * <p>The record takes about 25 bytes a row, and 16 bytes for each write of the last minute.
 *
 * <h2>Several clients</h2>
 *
 * <p>Start the same command on each client machine, with the same {@code --seed} and its own {@code --client-index}:
 *
 * <pre>{@code
 * bin/rangeview bench --contact-points 10.0.0.1 --cluster-directory D/cluster --rows 50000000 --rate 150000 \
 *   --seed 7 --client-count 8 --client-index 3
 * }</pre>
 *
 * <ul>
 *   <li>{@code --rows} and {@code --rate} are totals. {@code --in-flight}, {@code --sessions} and {@code --lag-samples}
 *       apply to each client.
 *   <li>A client writes every Nth row and keeps the record of only those. All clients share the drivers and depots. In
 *       a page, a client checks the order and keys of all rows, and the values and presence of its own.
 *   <li>In the final check each client scans the small columns of all tables, and one Nth of the manifests.
 *   <li>The clients wait for each other before each step through the table {@code rangeview_bench.client_steps}, for up
 *       to an hour. Each prints the merged report, whose percentiles come from the sum of the histograms.
 * </ul>
 *
 * <h2>Several runs on one data set</h2>
 *
 * <p>{@code --record-file FILE} saves the record, 4 bytes a row, when the traffic has stopped. A run with
 * {@code --resume} and the same data set, seed, client and session options continues on the loaded tables. Add
 * {@code --no-final-check} to all runs but the last. An interrupted run leaves no record. {@code --no-reads} sends only
 * writes, for a drill in which a replica is wrong on purpose.
 *
 * <h2>As a library</h2>
 *
 * <p>{@code NiloWorkload.connect} in the {@code bench} module returns a {@code Workload}, whose steps the demo and the
 * fault tests call:
 *
 * <pre>{@code
 * try (Workload workload = NiloWorkload.connect(connectionOptions, workloadOptions)) {
 *     workload.createTable();
 *     workload.loadRows(loadedCount -> {});
 *     workload.startTraffic(TrafficOptions.ofRate(2_000));
 *     StatisticsWindow window = workload.openStatisticsWindow();
 *     workload.createView(ShipmentView.BY_DEPOT);
 *     workload.startReadingBuildingView(ShipmentView.BY_DEPOT); // Refusals pass, incomplete answers do not.
 *     // Inject faults, and wait for the build. suspendReads and resumeReads bracket deliberate damage to a replica.
 *     workload.markViewBuilt(ShipmentView.BY_DEPOT);
 *     Statistics statistics = window.takeStatistics();
 *     workload.runFinalCheck();
 *     Violations violations = workload.getViolations();
 * }
 * }</pre>
 */
@NullMarked
package io.rangeview.bench.workload;

import org.jspecify.annotations.NullMarked;
