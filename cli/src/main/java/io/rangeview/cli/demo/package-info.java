/**
 * The main job from start to finish on a temporary local cluster.
 *
 * <p>The demo starts six nodes of 768 MiB under {@code $TMPDIR}, on a free {@code 127.X.Y} prefix unless one is given,
 * and removes them when it ends, also on Ctrl-C. It exits 1 if the checker finds a violation or a phase does not have
 * its effect.
 *
 * <table>
 *   <caption>Phase</caption>
 *   <tr><th>Phase<th>What happens
 *   <tr><td>load
 *       <td>30,000 shipments, the view by driver and the totals of each depot
 *   <tr><td>traffic
 *       <td>{@code nilo} traffic (docs/benchmark.md) starts, and runs until the check
 *   <tr><td>build
 *       <td>The view by depot is built, slowed by fault injection so that a node gets SIGKILL in mid-build
 *   <tr><td>restore
 *       <td>{@code remove-node} moves the dead node's share to the others
 *   <tr><td>damage
 *       <td>Another node is stopped, gets missing, extra and stale base and view rows, and is started again
 *   <tr><td>repair
 *       <td>{@code repair} must find both base and view drift, and a second scan must find none
 *   <tr><td>check
 *       <td>The base table and the three views are compared with the client's record
 * </table>
 *
 * <p>Writes never pause. Reads are suspended from the damaged node's restart until the repair ends, because rows that
 * were edited on disk are served until a scan finds them.
 */
@NullMarked
package io.rangeview.cli.demo;

import org.jspecify.annotations.NullMarked;
