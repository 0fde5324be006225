# A restart forgot that a view replica lacked rows

**Found by** an independent model tester (views).

**How it showed.** A peer copy found that one of its two peers lacked 20 of 400 rows. The copying node restarted before that peer had the notification, and the
peer kept answering with 380 rows.

**Cause.** The notification was retried only in memory, while the copy continued and ended.

**Fix.** The copy continues only once both peers have flushed the clearing of the segments. Until then its own replica is incomplete, which is durable, so a
restart compares the peers again. If a notification fails, the copy also commits an automatic repair before its next attempt.

**Rejected.** A record of the finding in the metadata would need a new feature version, and so this fix as well during an upgrade. A repair alone would leave
the peer answering until its scan. The first test passed without the fix, because it dropped only the first message of the notification.

**Tests.** `PeerCopyTest.rebuildsTheRowsThatAPeerWasFoundToLackAfterARestartBeforeItsNotification`.

**Cost.** After a difference, the copy waits for one flush on each peer. A failed notification costs a full repair.

## A peer that stays unreachable

If the copy ended without the peer, and the copying node then restarted, the peer answered until that repair had scanned it. Now each notification is a record of the copying node's view store until the
peer confirms it (`PendingNotification`), and a start resumes it. Release 0.4.0 ignores those records.

**Test.** `PeerCopyTest.notifiesAPeerThatWasUnreachableUntilTheCopyEndedAfterARestart`.

**Cost.** Two small writes for each notification.

After a failed attempt, every second one goes through a random reachable node (`DriftNotificationRelay`, feature version 7). A peer that no node reaches gets no proofs either.
Test: `RelayedDriftNotificationTest`. A peer whose confirmation is lost rebuilds the segments twice.

**What remains.** The peer cannot know the finding before a message reaches it, so it answers until then. If the copying node loses its view store first, only the repair finds the drift.
