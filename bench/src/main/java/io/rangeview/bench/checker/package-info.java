/**
 * Compares the answers of a server with the record of the writes.
 *
 * <p>Each write ends as acknowledged, refused or unknown. Unavailable, Overloaded, IsBootstrapping and validation
 * errors are refusals, and a refused write must never be visible. After a timeout or a broken connection the write may
 * become visible at any time or never, but it must not replace a later write.
 *
 * <table>
 *   <caption>Read</caption>
 *   <tr><th>Read<th>Frequency<th>Must reflect the writes acknowledged
 *   <tr><td>View page, lag probe
 *       <td>All of them
 *       <td>10 s before the read began
 *   <tr><td>Base row, with manifest
 *       <td>After 1 write in 500
 *       <td>Before the read began
 *   <tr><td>View row at {@code SERIAL}, old and new key
 *       <td>After 1 move in 200, with {@code --serial-reads}
 *       <td>Before the read began
 *   <tr><td>The count and weight of all depots, as one page of a third view
 *       <td>Up to 4 a second and at the end, with {@code --totals}
 *       <td>10 s before the read began, or every other time at {@code SERIAL}
 *   <tr><td>Token range scan of the base and each view, all columns
 *       <td>At the end; the views 10 s after the last write
 *       <td>At any time
 * </table>
 *
 * <table>
 *   <caption>Violation</caption>
 *   <tr><th>Violation<th>Meaning
 *   <tr><td>{@code STALE_ROW}
 *       <td>A view row is under a key that it has left, or was deleted
 *   <tr><td>{@code MISSING_ROW}
 *       <td>A row is absent from the part of a partition that the answer covers. A short page covers the rest of it
 *   <tr><td>{@code EXTRA_ROW}
 *       <td>A row was never inserted, or never had this key
 *   <tr><td>{@code OLD_VALUE}, {@code UNWRITTEN_VALUE}
 *       <td>A view column has an overwritten value; a column has a value that was never sent, which includes null
 *   <tr><td>{@code LOST_WRITE}
 *       <td>The base table lacks an acknowledged insert, update or delete
 *   <tr><td>{@code APPLIED_REFUSAL}
 *       <td>A refused write is visible
 *   <tr><td>{@code DUPLICATE_ROW}, {@code MALFORMED_PAGE}
 *       <td>A row is repeated, out of order, or outside the query's bounds
 *   <tr><td>{@code VIEW_DIFFERS_FROM_BASE}
 *       <td>At the end, a view and the base resolve an unknown write differently
 * </table>
 *
 * <p>Columns are checked one by one, so a row that mixes two permitted versions passes. Reads reach whichever replicas
 * the server selects; {@code rangeview repair --dry-run} compares all replicas.
 *
 * <p><b>View lag</b> is the time from a move's acknowledgement until one read has shown the row under its new key and
 * another has shown it gone from the old key. It includes those reads. A probe polls again after an eighth of the lag
 * so far, at least 0.5 ms, and ends after 30 s. The checker's reads count toward server CPU.
 */
@NullMarked
package io.rangeview.bench.checker;

import org.jspecify.annotations.NullMarked;
