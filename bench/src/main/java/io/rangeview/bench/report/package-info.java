/**
 * The statistics of a run, and their report.
 *
 * <p>Progress goes to standard error, one line per interval; with {@code --server-pids} it shows whether CPU per write
 * has stopped falling in the warm-up. The three most frequent error messages of an interval follow its line. The result
 * goes to standard output. The exit status is 1 after a violation or a step that could not complete. Errors and
 * exceeded limits do not change it.
 *
 * <table>
 *   <caption>JSON field</caption>
 *   <tr><th>JSON field<th>Content
 *   <tr><td>{@code workload}, {@code client_count}, {@code session_count}, {@code load_seconds}
 *       <td>Profile, rows, mix and seed
 *   <tr><td>{@code measurements[].statistics}
 *       <td>{@code writes_per_second} (acknowledged), {@code write_latency}, {@code read_latency},
 *       {@code serial_read_latency} and {@code view_lag} (each {@code sample_count}, {@code p50_millis},
 *       {@code p99_millis}, {@code p999_millis}, {@code max_millis}, and {@code histogram} in HdrHistogram's compressed
 *       encoding), counts of refusals and errors, and {@code error_counts} by kind
 *   <tr><td>{@code measurements[].minutes[]}
 *       <td>For each whole minute: {@code statistics}, {@code is_within_service_limits} and {@code exceeded_limits},
 *       which cover latency, lag and errors. The text report has a line for each, from two minutes on
 *   <tr><td>{@code measurements[].write_latency_by_minute}
 *       <td>The write latency of each whole minute. The text report names the worst
 *   <tr><td>{@code measurements[].server_cpu}, {@code .client_cpu}
 *       <td>{@code micros_per_write}, {@code writes_per_core_second} and {@code cores_used}, over the measured interval
 *       only; for local servers on Linux also {@code threads}, by name. Null without pids, or if a process exited
 *   <tr><td>{@code measurements[].disk_usage}
 *       <td>The device's {@code read_bytes} and {@code written_bytes} in the measured interval. Null without
 *       {@code --disk-device}
 *   <tr><td>{@code measurements[].is_within_service_limits}, {@code .exceeded_limits}
 *       <td>Write p99 &lt;= 20 ms, read p99 &lt;= 50 ms, lag p99.9 &lt;= 1 s and maximum &lt;= 10 s, and no error or
 *       refusal, in the whole measurement and in each whole minute; no view replica behind at the end; and no violation
 *       in the whole run
 *   <tr><td>{@code measurements[].stale_view_replica_count}
 *       <td>View replicas that could not serve reads at the end of the measurement, with the load still running. Null
 *       for Cassandra
 *   <tr><td>{@code final_check}
 *       <td>Rows scanned in each table; null with {@code --no-final-check}
 *   <tr><td>{@code violations}
 *       <td>{@code total_count}, {@code counts_by_kind} and up to five {@code examples} of each kind
 * </table>
 *
 * <p>A request that the driver retried successfully is not an error; {@code retried_request_count} counts these.
 */
@NullMarked
package io.rangeview.bench.report;

import org.jspecify.annotations.NullMarked;
