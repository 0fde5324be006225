# One broken link delayed a third of the base reads by half a second

**Found by** an independent model tester (core). Release 0.4.0 has it too.

**How it showed.** With the link between two of three nodes down, a point read through either end took 0.5 s if the other end led its range, and `IN` of 400 keys took 6.2 s instead of 0.05 s.

**Cause.** The replica queued the read for a leader that it could not reach, so the coordinator tried another only after its attempt timeout.

**Fix.** A replica that has reached no leader for 2 s refuses at once (`BaseReplica.hasLostLeader`). That also covers coordinators without a replica. During an ordinary election, reads still wait.

**Test.** `BrokenLinkTest.readsDoNotWaitForAReplicaThatCannotReachItsLeader` failed before.
