/**
 * The freshness gate, and view reads through it.
 *
 * <p>Twice a second a view node sends a probe on each stream, stamped with its own clock. The source obtains a Raft
 * read index for each of its ranges, and waits until it has applied that index and its delta chain has matched another
 * voter's. It then returns the stamp in one proof, behind the frames. After a short timeout the proof goes anyway and
 * lists the late ranges as exceptions, so a slow range delays no other. A range that waits only for a batch is excepted
 * only for the views of that batch's tables, and only for {@code SERIAL} reads and expiries ({@code PartialProof}). The
 * late proofs follow, so a stamp's age is the lag even under overload.
 *
 * <p>A live feed that is not excepted has its stream's stamp. Any other feed keeps the last stamp that it had. A view
 * range answers while its oldest stamp is younger than {@code max_staleness} (8 s). A {@code SERIAL} read sends probes
 * at once, and waits for stamps taken after it arrived. Coordinators first look for a replica with recent stamps.
 *
 * <p>A value may have been renewed since the oldest stamp. So a read that meets a later expiry also waits for new
 * stamps, whose probes carry that second to the leaders.
 *
 * <p>Both clocks of a node can stop. So a read whose driver timestamp is missing, or differs from the node's time,
 * first asks the peers for their time ({@code PauseGuard}, {@code PauseDetector}). Their lead adds to the age of stamps
 * and role leases. If no majority answers, the node assumes a pause of at least the default {@code max_staleness}.
 *
 * <p>Every view range depends on every base range. So while one base range has no majority, all reads of that table's
 * views are refused after 8 s, and none is answered with stale rows.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I8. A view replica answers only if all its segments are complete, exact and recently proven ({@code ViewGate},
 *       {@code ViewReader}).
 *   <li>Equal reads share a scan only if its snapshot opens after all have joined, and its gate satisfies the last arrival
 *       ({@code SharedReads}).
 * </ul>
 *
 * <p>A {@code SERIAL} read waits 1.3 s for its proofs, and writes yield to it only while the event loops are saturated.
 * A replica that falls back to catch-up is unreadable until all its feeds are live again.
 */
@NullMarked
package io.rangeview.view.gate;

import org.jspecify.annotations.NullMarked;
