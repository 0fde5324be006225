# Two of five replicas confirmed each other's wrong rows

**Found by** an independent model tester, in an audit of the documented limits.

**How it showed.** Two of five replicas skipped the same update, and their chain reports reached each other first. A `SERIAL` read returned the old row until a third report arrived.

**Cause.** One matching chain let a replica serve. That is a majority of three, but not of five.

**Fix.** Invariant: among five voters, a replica serves only a chain that three share. Followers therefore report each chain to all voters, not only to the leader.

**Test.** `FiveReplicaTest.twoReplicasThatMissedTheSameUpdateAnswerNoRead`. Three cases of `DriftDetectorTest` asserted that one match of five verifies, and now assert that it does not.

**Cost.** With five replicas, a batch with view deltas causes up to 20 chain reports instead of 8, and reads and view deltas wait for the second fastest peer. Neither was measured. Reads need three serving replicas,
so two dead nodes and a third that needs a snapshot stop them until that copy ends.
