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
 * its entries only with the heartbeats ({@code WitnessDeferral}). Above 13 nodes both do, unless a commit is late ({@code HedgeTimer}).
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
 *
 * <h2>Broken links and hung disks</h2>
 *
 * <p>If two nodes cannot reach each other, both keep serving, and send writes through a third. Every node's
 * {@code status} names that link, and counts only one of the two toward the tolerated failures. Repair the link. Until
 * then, a range that both hold depends on its third replica. A leader that reaches only witnesses steps down after 3 s,
 * if they reach two other replicas.
 *
 * <p>A node that reaches no majority answers {@code Unavailable} at once, and drivers try another. Only view reads
 * whose driver timestamp confirms its time continue, for 8 s. The same holds for one whose links keep failing within
 * seconds, until they have lasted longer. After a pause of over 2 s, a node takes no leadership and no new connection
 * for up to 10 s, if the others serve.
 *
 * <p>A node counts as down while one write to its disk has taken over 10 s, or one flush or read of a store over 60 s,
 * and {@code status} names it. Its ranges continue on the other replicas, and its share moves after
 * {@code node_down_timeout}. It counts again when its disk answers. Otherwise stop it, and follow A dead node.
 *
 * <p>An idle node notices the fault only at its next write. If another node restarts before that, its ranges can wait
 * for those 10 s. If that node was silent for 3 s, or both others restart, they can wait for the hung disk or for
 * {@code confirm-disks}, as {@code status} then says.
 *
 * <h2>When a range waits</h2>
 *
 * <p>If the range had excluded the restarted replica, only writes wait: the replica that kept running serves views and
 * base reads. It refuses base reads of the partitions that were being written when the leader died, and all reads that
 * meet a value which has expired since, in views too. It serves nothing if another voter's clock is a second ahead of
 * its own.
 *
 * <p>A range of three continues without its dead replica in these cases:
 *
 * <table>
 *   <caption>The other two</caption>
 *   <tr><th>The other two<th>Condition
 *   <tr><td>Kept running, also through a pause of only the process
 *       <td>The dead one had not excluded either
 *   <tr><td>Restarted or suspended, one or both, with or without a reboot
 *       <td>They had excluded the dead one before
 *   <tr><td>Anything
 *       <td>{@code disk_is_never_restored} (docs/configuration.md) is set on all nodes
 * </table>
 *
 * <p>A range excludes a replica that gets SIGTERM, or that no other reaches for 3 s. While exclusions leave only a
 * majority, each write waits for two disk syncs in turn. {@code exclusions} in {@code status --json} lists such nodes.
 * An excluded replica counts again when it has caught up while a majority without it is running.
 */
@NullMarked
package io.rangeview.replication;

import org.jspecify.annotations.NullMarked;
