# A duplicate of a batch or conditional write took effect again

**Found by** independent model testers (history, streams).

**How it showed.** With the client jar and speculative executions, 75 of 6,000 acknowledged batches were undone by the second execution of an earlier one. A conditional write that had answered
`[applied] = false` was evaluated again later, and applied.

**Cause.** A vote saw only applied writes and strictly higher timestamps, so it missed an attempt that was still an intent. Only the Python driver's conditional writes were recognized at all.

**Fix.** The jar's generator and timestamp identify a write. A duplicate waits for the decision of the attempt before it, and then succeeds without effect. A conditional one gets `WriteTimeout`,
or a challenge once the record is evicted or if the driver declares nothing. An `Invalid` is recorded too, for a batch in its home range, so no other attempt is applied afterwards.

**Wrong guess.** Challenging the undeclared duplicates of every conditional batch also hit the Python driver's resends, whose hash only the decision carries. The cluster simulation showed that in 4 of 16 seeds.

**Tests.** The `duplicateOf...` cases of `LateWriteTest`; `PipelinedHistoryTest`.

**Cost.** One more round trip before the jar's batch gets `Invalid`. [The design](../../design/late-writes.md) has the rules, the rejected ones and the costs.

**The Node driver** gives its speculative executions one timestamp without declaring it, so a second one could be applied after the first was `Invalid`. Its refusals are now recorded too. An equal timestamp then gets `WriteTimeout` for 12 s, and later a challenge,
because an application may repeat a write with its own timestamp. A challenge from the start was the first attempt, but the driver could answer it while the refusal was on its way.
An independent model tester (clients) showed the bug with the real driver: 12 of 26 refused batches were applied, and now none of 26. `LateWriteTest.speculativeExecutionOfARefusedBatchIsAppliedOnlyIfItsClientAwaitsItMuchLater` and `speculativeExecutionOfARefusedWriteIsNotApplied` show it. A refused batch takes one more entry.

**gocql's** attempts have different timestamps, so no range can stop the others. That tester saw 7 batches that were `Invalid` and applied, 6 with speculation and 1 with a retry policy.
Every refusal for write order is now a `WriteTimeout` for it (`WriteTimestamp.createOrderRefusal`). With speculations after 25 ms on four shared rows, 76 of 100 `Invalid` batches had been applied; now none is `Invalid`, and 102 time out.
The tests are `SpeculativeBatchTest.refusalOfABlockingDriversBatchIsNotDefinite` and `refusalOfABlockingDriversSingleWriteIsNotDefinite`.
The cost is that gocql without speculation, and any driver that sends no name, loses a definite error, also for a clock that is over 2 s slow.

**Still open for the stock Java driver,** whose speculative executions have different timestamps too. With one after 25 ms, and three sessions on eight rows, 47 of 119 `Invalid` batches were applied.
`refusalOfAnUndeclaredBatchIsNotDefinite` is expected to fail.
No node can tell whether a session speculates, so the same fix would take the definite error from all its applications, although speculation is off by default and the client jar closes the gap.
