/**
 * Base reads, and the view reads that combine several requests: buckets and references to large cells.
 *
 * <h2>Indexes</h2>
 *
 * <p>An index is a view without columns. Its rows are <em>entries</em>: the hash of a value or collection element,
 * followed by the base key ({@code IndexKeys}). So a value's entries are in the table's order, and one base row can
 * have many. A query reads entries at {@code SERIAL} ({@code IndexLookup}), then reads those base rows with one request
 * for each range, and applies all its filters ({@code IndexScanner}). Because of that second test, entries need no
 * value, no expiry and no limit on writes. A batch of candidates never splits a partition. Its paging state is that of
 * a scan, so each page can scan instead while the index is building or late ({@code IndexedPageReader}).
 *
 * <p>Lookups make proofs a steady load. Waiting reads share a node's probes, all subscribers share a source's round
 * ({@code ProofRounds}), and in a large cluster all lookups go to one slot ({@code ReplicaSelector}).
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I19. An index lookup finds each row that has matched since before it began, and a query tests every row that it
 *       finds ({@code IndexLookup}, {@code IndexScanner}).
 * </ul>
 */
@NullMarked
package io.rangeview.coordinator.read;

import org.jspecify.annotations.NullMarked;
