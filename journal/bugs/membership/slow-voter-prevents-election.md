# A range elects no leader beside a very slow voter (open)

**Found by** reading the code, and then reproduced in a simulated cluster.

**How it showed.** With one of three voters down, and another's syncs at 5 s, two of four ranges had no leader after two minutes. At 2 s and 3 s, all had one within 50 s. Writes timed out from 2 s on.

**Cause.** A vote needs a sync, and a campaign's timeout grows only to four times its base.

**Failed attempt.** A factor of up to 32 elected all leaders within 50 s, also at 10 s. But some reads of those ranges still failed, for a cause that was not established, and so did all writes.
A vote is never granted twice, so one lost response would then also delay an election by up to a minute. The change was not kept.

**Test.** `SlowVoterElectionTest.everyRangeElectsALeaderIfASyncTakesFiveSeconds` is expected to fail.
