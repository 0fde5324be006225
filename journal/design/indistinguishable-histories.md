# Wrong answers that no server can fix

Release 0.3.0 listed 23 wrong answers. Each had been patched with a time window or a special case, and the list did not shrink. A model
review sorted them by cause, and found that the tests of several demand two outcomes for one input. A second model, which wrote
none of the arguments, then checked each by looking for a signal that separates the two histories, and for a refusal that costs no ordinary work.

An argument holds if both histories are legal, need different answers, and give the deciding nodes equal inputs.

## Writes of one client

| Case | First history | Second history | Checked |
| --- | --- | --- | --- |
| Pipelined writes with shared cells, conditions or batches | W2 arrives, and is alone | W2 arrives, and W1 is in flight to another node | The native protocol has no sequence number across connections, and timestamps have gaps. So W2 must be answered in both, and may be read. W1 can then only follow it, change the past, or be refused. Refusing failed 6 to 11% of ordinary writes ([overtaken writes](overtaken-writes.md)). Delaying W2 only moves the limit, since W1's delay has no bound |
| A retry of the stock Java driver | The driver resends W1 after W2 | The application writes W1's values again after W2 | The driver takes a new timestamp for each attempt, so the bytes are equal ([retries](java-driver-retries.md)). A hash of the statement would refuse every application that sets a value back |
| A delayed write | W1 is delayed, and arrives after W2 was answered | W2 is answered, a custom generator steps back, and W1 follows | The bytes and times are equal ([falling timestamps](write-order.md#one-writer-with-falling-timestamps)), and no driver states its generator. Only a refusal is right in both |
| A resend without a timestamp | The Python driver resends W after a broken connection | The application sends W again | The frames are equal, and the first may have been answered in both. A challenge would separate them, but only if every write without a timestamp got one, since the first attempt leaves nothing to match but its values ([late attempts](late-attempts.md)) |
| An added field | A stale prepared statement omits the field that the application set | An application that never knew the field writes the type | The value is never sent. `Unprepared` does not refresh the Python driver's metadata, and refusing short values stops all running applications at each `ALTER TYPE ADD` ([markers](../bugs/cql/prepared-marker-fields.md)) |

The client has the missing information in all five, so a client library can remove what the server cannot.

[Challenges](late-attempts.md) leave two more cases.

| Case | First history | Second history | Consequence |
| --- | --- | --- | --- |
| Two late attempts with one timestamp | The driver answers a challenge with its resend | The application has gone on, and a second late attempt follows the challenge | The frames are equal, and no error makes every retry policy echo a value. Python's default policy [echoes a consistency level](resent-writes.md#without-driver-timestamps), which challenges do not use. Only `Unprepared` causes another message, but not for a text statement, and Python also sends that for a finished request. Drivers answer the other challenges once, so asking twice refuses every awaited write, and three attempts would pass it |
| A late speculative execution of the stock Java driver, first on its connection | W is acknowledged and truncated, and its second execution arrives 1 s late | A client whose clock is 1 s slow repeats W after the `TRUNCATE`, and pipelines W2 to another node | The connection has no request by which to measure the delay. Applying is wrong in the first. In the second, a timeout refuses ordinary work, and a challenge gives W a timestamp above W2's, which reverses them without any fault |

## Nodes that cannot reach each other

| Case | First history | Second history | Checked |
| --- | --- | --- | --- |
| Dropped roles after a recovery | A is dead, so B and C must go on serving | A is cut off, was recovered, and dropped a role | No message passes. A lease from A would make one dead node lock out every role ([leases](../bugs/security/removed-node-role-lease.md)) |
| A snapshot of a one-node cluster | The only node restarts | Its whole machine is restored from before the cluster grew | Every byte that it can read is equal, and no peer answers. A counter outside the machine would separate them, and `seeds` is such outside evidence ([old disks](old-disk-detection.md)) |
| `move-node` on a copy | The directory was moved from a dead machine | It was copied from a stopped one | The files are equal, and the old address is silent in both ([copies](../bugs/membership/move-node-on-a-copy.md)) |

## Clocks

The model that wrote the fixes gave these arguments, and a second one checked them and added the last column.

| Case | First history | Second history | Consequence | Checked |
| --- | --- | --- | --- | --- |
| A TTL that starts while two clocks differ | A is right, and B is fast | B is right, and A is slow | The messages are equal, and the write must store one expiry. It takes the later, so no value is lost early. Only refusing every write with a TTL would avoid the choice ([two clocks](uncertain-time.md)) | Holds for a write without a driver timestamp, or from a client that shares the wrong clock. Storing both expiries would only turn the late answers into refusals, unless the third node returns in time |
| An unconfirmed request to an isolated node | The node was just cut off | It was paused for an hour, and resumes cut off | State and request are equal, so it refuses in both ([stopped clocks](stopped-clocks.md)) | Holds. Every local timer stops with the machine, and a timestamp that leads may be a fast clock or a pause |
| A paused node and a lagging client | The node was just cut off, and the client's clock is right | It was paused for an hour, and the client's clock lags by an hour | State and request are equal, so it answers in both | Holds only because a node that is cut off must serve right clients for `max_staleness`. A peer round for every read ends the case with that promise. It was measured, and doubled the median read. A connection whose lag was measured before the pause is safe |

## Other systems' data

| Case | First history | Second history | Checked |
| --- | --- | --- | --- |
| A Cassandra row with only a key | Inserted before a delete that is still in flight | Inserted after that delete | Cassandra's `writetime` and `ttl` refuse key columns, so both give one export. Its data files hold the marker, so this is a limit of copying over CQL only ([markers](../bugs/import-export/key-only-row-times.md)) |
| An append with a distant `USING TIMESTAMP` that equals a copied element | A dual write, whose first half the copy has read | A second append by an application whose timestamp is a constant | The target gets the same copy and the same append. `TransferTimesIT` has both histories, which need one element and two. A second model has checked this |
| An apostrophe in a CSV file with the quotes of an export | An export of `-x` | Another program's file with the text `'-x` | The bytes are equal. Refusing both would refuse the exports of every release. A second model has checked this |
| A line above a CSV header | A title | A row with only a text key | The lines are equal. But reporting the line and exiting 1 costs only the exit code, so nothing need be lost silently |

## A third review

A third model, which wrote none of these protocols, checked all arguments by reasoning. Those that are not listed here hold as they are stated.

| Case | Finding |
| --- | --- |
| A late speculative execution, first on its connection | **Did not hold.** The histories differ in the first attempt, whose timestamp is timely in one and 1 s old in the other. A range now takes the clock's lag from that attempt, and challenges the second (`ChallengedWriteTest`). The argument holds if the first attempt was late too. If the range has evicted it, a lag for each writer would still decide; that is not built |
| A resend without a timestamp | A cost, not an impossibility. A challenge of every such write would double its round trips, and use up the retry that it needs after `Unavailable`. Challenging only a recently seen statement [was tried](resent-writes.md#without-driver-timestamps): it ends the duplicates, but fails the repeated writes of applications that turn retries off |
| An added field | A cost too: refusing short values is never wrong. The stored row is a signal, so a write that would erase the field is [now refused](../bugs/cql/prepared-marker-fields.md). Without a stored field, a refusal would stop ordinary work |
| `move-node` on a copy | Holds for the command. The operator knows which history it is |
| A line above a CSV header | The lines are equal, but a refusal is right in both, and `import` now gives one |

## A resent increment

The Python driver's resend of an [increment](counters.md) was listed as a limit of any server, because it has the bytes and the address of another process's increment with the same timestamp. A fourth model checked that.

**It does not hold.** The two requests are equal, but their drivers are not: a resend has used the default policy's only retry, and does not answer a [challenge](late-attempts.md). A proxy between Python 3.25 and real nodes showed that first.
The nodes now send the challenge, with the same results.

| Acknowledged; timed out; stored | Without a challenge | With it |
| --- | --- | --- |
| 20 increments whose connections break | 20; 0; **40** | 0; 20; 20 |
| 20 pairs with equal timestamps | 40; 0; 40 | 40; 0; 40 |
| The same with a policy that never retries | 40; 0; 40 | 20; 20; 20 |

The last row is the cost. With the default policy, six processes sent 90,000 increments to one counter; all were acknowledged and stored.

That model read the other arguments too, and found no further signal. Two listed limits are costs, as the third review says: an added field, and a speculative execution whose first attempt a busy range has evicted.

## A fifth review, against the drivers

A fifth model, which wrote none of the arguments, read the source of Python 3.25 and Node 4.10, and the bytecode of Java 4.19.4. It checked the arguments on nodes, clocks and Cassandra by reasoning, and they hold as stated above.

| Premise | Evidence | Finding |
| --- | --- | --- |
| Java takes a new timestamp for each attempt | `sendRequest` calls `Conversions.toMessage`, which calls the generator | Holds |
| Node keeps its timestamp | After `Unprepared`, `_retry` clones the request. `BatchRequest.clone` takes a new timestamp | **Not for a batch that is prepared again.** Java's argument covers it, and the known issue now names it. Not reproduced |
| Python resends equal bytes | `_retry_task` sends the same message. Only the consistency level can change | Holds. [Two attempts](resent-writes.md#without-driver-timestamps) at a challenge failed |
| The added field is never sent | Python binds once, and `_execute_after_prepare` replaces only the result metadata. Node encodes an `EXECUTE` again, but not a batch | **Did not hold for Node's statements**, which are [fixed](../bugs/cql/prepared-marker-fields.md#the-first-value-of-a-field). For Python, three attempts failed |
| A busy range would need new state for each client | `EvictedWrites` already has each writer's least lag | **Did not hold.** Any timely write of the session to that range now shows the delay of a speculative execution. Without one, the argument holds |
| Two late attempts reach one node with one timestamp | A Python request visits each host once, unless an answer asks for a retry | Holds, but Python needs a generator that repeats a timestamp |

The fix for a busy range has a cost. After a session has set a timestamp up to 2 s ahead of its own clock, its writes within that time after a truncation get a challenge.

## Four refusals that a sixth review proposed

These were judged by reasoning, and not built.

| Case | Proposal | Why not |
| --- | --- | --- |
| Java's retry | `WriteTimeout` instead of `Unavailable` | It was tried, and ended 51 of 400 reversals at 56 failures. If the first attempt reaches no node, the cluster receives only W2 and then W1 with a higher timestamp, as from an application that wrote them in that order |
| A speculative execution after `TRUNCATE` | Time out a Java write that repeats an earlier one with a timestamp before the removal | The open case has no timely request, which is every request of a slow clock. A program that truncates and inserts the same rows again, as test fixtures do, would fail each time without a fault |
| Two late attempts | Require Python's answer to echo a consistency level | Release 0.4.0 documents that an application confirms a write by sending it again with the same timestamp. That request has the bytes of a second late attempt, so refusing one refuses the other |
| An omitted field | Refuse values without the new field | A program that has never heard of the field sends the same value, so every running Python application would stop at `ALTER TYPE ADD` |

Another model then checked this section. The README lists only what holds as a limit of any server.

| Case | Verdict |
| --- | --- |
| Java's retry | Holds only if the first attempt reaches no node that can tell the majority. It does not cover `Unprepared` after a restart, where a node has received that attempt; a fix for that [was reverted](../bugs/write-order/resend-takes-new-timestamp.md) |
| A speculative execution after `TRUNCATE` | Holds only for slow clocks. For other clients, a challenge [was tried](late-attempts.md#still-open) |
| Two late attempts | An argument of compatibility with 0.4.0, not an impossibility. The echo [was tried](late-attempts.md#still-open) |
| An omitted field; a resend without a timestamp | Both hold: the only refusal would fail ordinary work without a fault or a race |

## The 23 wrong answers of 0.3.0

They are in the order of that release's README. An open one keeps a test that is expected to fail.

| # | Wrong answer | Outcome | Test |
| --- | --- | --- | --- |
| 1, 4 | Shared cells; a pipelined condition | Open: argument, and a failed refusal. An ordered session ends them | `OvertakenWriteTest` |
| 2 | Java's retry | Open: argument, and a failed `WriteTimeout`. The client jar ends it | `RetriedWriteOrderTest` |
| 3 | A drifted leader | Fixed | `RowDependenceTest.futureTimestampOfARestoredRowIsRemembered`, `writesToRowsOfAnEarlierReleaseDependOnThemUntilAScan` |
| 5 | Batches beside 4,096 rows | Fixed | `TransactionOrderTest.partitionsAgreeAfterThousandsOfRowsOfOtherUnfinishedBatches` |
| 6 | A batch after a condition | Open: argument. An ordered session ends it | `TransactionOrderTest.batchIsRefusedAfterItsClientsLaterConditionHasFailedWithoutIt` |
| 7 | Appends | Fixed | `OvertakenWriteTest.pipelinedAppendsKeepTheirOrder` |
| 8 | A list index | Fixed | `OvertakenWriteTest.indexWriteBetweenReorderedAppendsIsAppliedOrRefused` |
| 9 | A list assignment | Fixed | `OvertakenWriteTest.repeatedAssignmentKeepsTheListEditOfAnotherWriter` |
| 10, 11 | Late attempts | Fixed, but for the two argued cases above | `ChallengedWriteTest`, `RequestTrackerTest` |
| 12 | Python's resend | Fixed with timestamps. Without: two failed attempts | `ChallengedWriteTest.forgottenAttemptIsChallengedAlthoughItIsTheFirstRequestOfItsConnection`, `ResentWriteTest` |
| 13 | Three batches | Fixed | `TransactionOrderTest.batchThatAnotherPartitionRaisesAboveItsClientsLaterOneStaysBeforeIt` |
| 14 | An added field | Fixed for stored fields and Node's statements. Otherwise: argument, and failed attempts | `AlteredMarkerTypeTest` |
| 15 | A paused node | Fixed, but for a lagging client: argument | `RevocationTest.nodeWhoseClocksStoppedDuringAPauseDoesNotHonourADroppedRole`, `PauseGuardTest` |
| 16 | `now()` | Fixed | `PauseGuardTest.writeThatEvaluatesTheTimeConfirmsItIfItsTimestampLeads` |
| 17, 18 | A slow or fast clock | Fixed, but for a TTL that starts meanwhile: argument | `FastClockTest` |
| 19 | Dropped roles | Open: argument, and two failed lease rules | `RevocationTest` |
| 20 | An old snapshot | Open: argument | `SoleVoterSnapshotTest` |
| 21 | A row with only a key | Open: argument | `TransferTimesIT` |
| 22 | A long list | Fixed | `importInsertsAListThatExceedsTheRequestSizeAfterItsStoredPredecessor` |
| 23 | CSV titles | Fixed | `rejectsAValidRowAboveTheHeaderAndReadsTheRest` |
