# A leader that reached only witnesses kept its range

**Found by** an independent model tester (layouts).

**Symptom.** A leader lost its links to the two other replicas, but not to the witnesses. The range refused all writes for as long as the links were broken, although the other four voters reached each other.

**Cause.** A leader stepped down only without a Raft quorum, which the witnesses gave it. But a write is acknowledged only once two replicas hold it. The witnesses refused the others' pre-votes, because their leader was alive.

**Fix.** A leader steps down after 3 s in which no other full voter responds while the witnesses reach two. It already asked them that, to decide on exclusions, so no message changes.
It then stays ineligible until it is connected to a full voter again. Otherwise a witness, which usually wins with the longer log, would hand the range straight back.
If no two replicas reach each other, one is elected nevertheless, and then steps down only every 30 s.

The first version missed two replicas that the log had excluded, and that returned without links to the leader: it did not ask about those. Now it does, and the witness that is elected keeps the range for up to 3 s, until they count again.

**Tests.** `WitnessTest.leaderThatReachesOnlyWitnessesYieldsToTheOtherFullVoters` and `excludedFullVotersThatReturnWithoutLinksToTheLeaderTakeOver`. Two more there check that a step-down that cannot help is rare.

**Cost.** While no two replicas of a range reach each other, but all reach the witnesses, its reads pause for an election every 30 s.
