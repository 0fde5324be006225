# Consumers stalled silently after a refused login

**Found by** an independent model tester (clients).

**How it showed.** The role's password was changed, and the node restarted later. `changes --follow` and the connector's task kept running without a change or an error.

**Cause.** The driver retries a refused reconnection without end, and fails requests as in an outage, which both consumers outwait.

**Fix.** While no node is available, `ChangeConsumer` opens another session every 10 s, with the same credentials. A refused login or an untrusted certificate ends the command and fails the task.

**Test.** `ChangeConsumerTest.aRefusedLoginEndsTheRetries`.

**Cost.** During an outage, a poll can block for the driver's connection timeout.
