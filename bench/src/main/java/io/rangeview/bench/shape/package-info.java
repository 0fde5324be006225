/**
 * Short, checked measurements of schemas and traffic patterns other than {@code nilo}'s, against any CQL server.
 *
 * <p>{@code bench-shapes} creates and loads a table for each shape in the keyspace {@code rangeview_shapes}, warms up
 * for 2 s (27 s for the first), and measures a closed loop for 3 s. It prints the rate, server CPU per operation, p50,
 * p99, and the part of the CPU that the servers' JIT compilers took, which a longer warm-up removes. Then it compares
 * every cell of the base table and the views with its record, and exits 1 on a difference. The tables fit in memory and
 * the runs are short, so use the figures to compare shapes with each other.
 *
 * <table>
 *   <caption>Shape</caption>
 *   <tr><th>Shape<th>Difference from the reference
 *   <tr><td>{@code reference}
 *       <td>30,000 rows of 304 bytes with a {@code bigint} key, and two views of all columns. Prepared updates of one
 *       column, 512 in flight. A third change a view's key, and a tenth of the rows takes 80%
 *   <tr><td>{@code rows-100b}, {@code rows-100kb}
 *       <td>Six text values of 14 bytes; of 17,000 bytes, in 1,000 rows with 64 in flight
 *   <tr><td>{@code uuid-keys}, {@code text-keys}, {@code clustered}
 *       <td>A {@code uuid} key; 45 characters; 100 rows in each partition
 *   <tr><td>{@code wide-rows}
 *       <td>3,000 rows of 100 values, each row loaded by eight updates
 *   <tr><td>{@code one-view}, {@code eight-views}
 *       <td>The number of views
 *   <tr><td>{@code hot-row}
 *       <td>One row takes all updates
 *   <tr><td>{@code unprepared}
 *       <td>Values are literals in the statement's text, so the driver cannot route by token
 *   <tr><td>{@code one-in-flight}
 *       <td>One request at a time
 *   <tr><td>{@code row-reads}
 *       <td>No writes: reads of one base row by its key, each checked
 *   <tr><td>{@code pages-120}, {@code pages-500}
 *       <td>No writes: 32 concurrent reads of whole view partitions, each checked. Also prints CPU per row
 *   <tr><td>{@code node-driver}
 *       <td>Script only: the Node driver in one process, with one write per row in flight
 *   <tr><td>{@code tls}
 *       <td>Script only: a new cluster with TLS for clients and between nodes
 * </table>
 *
 * <p>The script's part {@code patterns} writes 20,000 rows of a clustered table, and each write changes the key of its
 * one view. It warms each pattern up for 5 s, measures it for 5 s, and counts failures, but checks no answers.
 *
 * <table>
 *   <caption>Pattern</caption>
 *   <tr><th>Pattern<th>Difference from {@code plain}, which has 512 updates in flight
 *   <tr><td>{@code ttl-day}, {@code ttl-2s}
 *       <td>{@code USING TTL}
 *   <tr><td>{@code conditional}, {@code map-entry}
 *       <td>An {@code IF} condition that holds; one element of a map
 *   <tr><td>{@code connections}, {@code tables-40}
 *       <td>300 connections to each node; 40 tables with a view each
 *   <tr><td>{@code unlogged-10}, {@code logged-2}, {@code logged-10}, {@code logged-1000}
 *       <td>Batches of that many partitions, with 64, 256, 64 and 4 in flight
 *   <tr><td>{@code partition-10}
 *       <td>Batches of 10 rows of one partition, with 64 in flight
 * </table>
 */
@NullMarked
package io.rangeview.bench.shape;

import org.jspecify.annotations.NullMarked;
