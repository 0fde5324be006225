# `recover-range` discards writes that a live witness holds

**Found by** an independent model tester (operator tools).

**How it showed.** Of five voters, a lagging replica and a current witness survived. After `recover-range --accept-data-loss`, 20 of 20 acknowledged writes were gone.

**Cause.** The override drops the witnesses, and the survivor applies only its own log.

**Fix.** **Open.** No fix was tried. The survivor should first append the entries of the live voter with the latest log.

**Test.** `OverrideBesideWitnessTest`, which is expected to fail.
