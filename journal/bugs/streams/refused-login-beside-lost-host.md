# A refused login stayed silent while the contact point was down

**Found by** an independent model tester (streams), in the fix of [the refused login](refused-login-stalls-consumer.md).

**How it showed.** The password was changed, the node of `--host` stayed down, and the others restarted. `changes --follow` kept running without a change or an error.

**Cause.** The check of the login connected only to the contact points.

**Fix.** `LoginCheck` connects to each node that the session knows, in turn. The connector uses it too.

**Test.** `ChangeConsumerTest.theLoginIsCheckedOnEveryNodeInTurn`.

**Cost.** Each node that is down can delay the report by one check, 10 s.
