# Intact replicas that return to a drifted survivor wait for ever

**Found by** the simulation's new scenario `drifted_survivors`, at seed 2.

**How it showed.** Two replicas of a range with witnesses were down for 10 s. The survivor found that it had drifted, and other ranges filled its log meanwhile. The two returned with intact rows, and
asked for a snapshot, which a damaged replica does not send. The range stayed unavailable, and `status` named the damaged rows. No write was lost.

**Cause.** The witnesses keep the entries that only one replica holds, but only a leader sends entries, and the damaged survivor led. It had released them with its last flush.

**Fix.** A sole survivor keeps its log from its last confirmed index, as a witness does. If it has drifted, it does so until another replica leads or its rows are replaced. The returning replicas replay that log, match each other, and replace it.

**The first fix** kept the log only from the moment at which the drift was found. In 2 of 24 seeds, batches had filled the simulation's small log before that.

**Not chosen.** The survivor could yield to a witness. But it serves the range's intact tables, and a replica that has once been told to fetch a snapshot does not return to its rows.

**A restart** at first forgot that index. Once the log had filled, the range waited for `recover-range --keep`, which gives up the writes that only the witnesses hold. A replica of a range with witnesses now
opens with its whole log retained, until a majority has confirmed its chain or another replica leads. Storing the index would need a sync before each release.

**Test.** `DriftedSurvivorRecoveryTest`.
