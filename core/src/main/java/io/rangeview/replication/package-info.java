/**
 * Runs many Raft groups on one event loop, with one shared log and one connection per peer.
 *
 * <h2>Quorums after a restart</h2>
 *
 * <p>A restarted replica is <em>unverified</em>, because its disk may be an old copy, until a leader has caught it up.
 * So is one whose machine may have been reverted to a memory snapshot, because a peer's time shows that its clock has
 * stopped ({@code SuspensionDetector}). A quorum is a majority of verified voters, or a majority that contains every
 * voter except those whose disk is known to be lost and those that the log has excluded. Among five voters, or during a
 * membership change, a candidate has its votes confirmed in a second round trip, because a voter may have lost its vote
 * before the last one was cast ({@code Candidate}). A leader excludes a voter after some seconds of silence
 * (docs/operations.md), in whichever terms ({@code NodeAvailability}), unless another voter reaches it. It counts again
 * only with the consent of the other voters. A voter with a hung disk is not excluded: it sends its vote unsynced,
 * which ends the wait for it but counts toward no majority. The metadata leader hands over if its own disk is stalled,
 * or if another voter reaches more members ({@code MetadataLeadershipPolicy}).
 *
 * <p>If exclusions leave a bare majority, each of its voters is in every quorum. So one that has stayed verified serves
 * reads and proofs without a leader ({@code FencedSurvivor}). A planned stop waits for its own exclusion
 * ({@code PlannedStop}).
 *
 * <h2>Witnesses</h2>
 *
 * <p>Two witnesses keep a majority through any two failures without further copies of the rows. Any three of the five
 * voters commit an entry, so elections, exclusions and the end of a transaction need only one replica. A write is
 * acknowledged once two replicas have synced it ({@code WriteProposer}). While all five are healthy, one witness gets
 * its entries only with the heartbeats ({@code WitnessDeferral}).
 *
 * <p>A witness keeps the log that the slowest replica lacks, up to the log's size limit, and never drops an entry that
 * only one replica holds. If it has the longest log, it wins the election, catches up a replica and transfers the
 * leadership ({@code Witness}). A sole surviving replica has no chain to match. It checks that it has merged each write
 * since the last match, and that the rows which those entries have read match their digests. Large tables have a digest
 * for each token slice of 16 to 64 KB, so that time does not grow with the range ({@code SurvivorAudit}). After the
 * same check of each later entry, it serves reads and proofs, which never counts as a match ({@code SoleSurvivor}). A
 * second replica is copied at once, after a scan of the survivor's rows, and the dead nodes keep their other ranges
 * until their timeout. That replica logs from the start, and its sync counts for acknowledgements, but not for what
 * witnesses drop ({@code ReplacementLogging}).
 */
@NullMarked
package io.rangeview.replication;

import org.jspecify.annotations.NullMarked;
