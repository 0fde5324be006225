/**
 * The commands that inspect, repair and resize a cluster.
 *
 * <h2>JSON output</h2>
 *
 * <ul>
 *   <li>{@code backup}: {@code backup} (its name), {@code copied_rows} and {@code copied_bytes}. With {@code --list}:
 *       {@code backups}, and {@code restorable_intervals} with {@code from} and {@code to}.
 *   <li>{@code upgrade}: {@code state} ({@code UPGRADING}, {@code READY_TO_FINALIZE}, {@code FINALIZING} or
 *       {@code FINALIZED}), {@code active_feature_version}, {@code target_feature_version} and {@code nodes}.
 *   <li>{@code replication}, also within {@code status}: {@code replica_count}, {@code witness_count},
 *       {@code unfinished_range_count} and {@code tolerated_failure_count}. Each of the {@code sites} in {@code status}
 *       has {@code preferred} and {@code loss_tolerated}.
 * </ul>
 *
 * <p>{@code repair --json} gives the counts {@code drifted_base_ranges}, {@code drifted_segments} and
 * {@code rebuilt_rows}, and the list {@code drifted_base_range_indexes}. They include drift that the cluster fixed by
 * itself in any table or range since the previous repair. The rows of an automatic rebuild (docs/operations.md) count
 * as {@code rebuilt_rows}; its segments are not compared, and so not counted.
 *
 * <p>A {@code rebuild} joins an equal one that is queued behind an earlier one. A count that {@code replication} omits
 * stays if the other allows that.
 */
@NullMarked
package io.rangeview.cli.operations;

import org.jspecify.annotations.NullMarked;
