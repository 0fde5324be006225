# Writes that a driver resends

## Problem

The Python driver's default `on_request_error` resends any statement to the next node after a broken connection, with
the same bytes and the same timestamp. It sends no `CLIENT_ID`, so the new connection is another writer, and
[write order](write-order.md) lets a recent write of another writer win. `check_driver.py` reproduces it with the real
driver: it drops the response to `owner = 'first'`, has a second client write `'second'`, and breaks the connection. The
row ended as `'first'`. In Cassandra the resend would lose by its timestamp.

## Options

| Option | Result |
| --- | --- |
| One writer id for each client address | Does not help against another host's write. Behind NAT, clocks of different hosts are compared again |
| Timestamps decide for these clients | A slow clock loses acknowledged writes again |
| The write's hash as its session id | 4,096 such writes would evict the coordinators' sessions, and break I1 for every client |
| A separate set of recent hashes in each range | Chosen |

The options were not measured. The hash covers the client's address, the driver timestamp and the operations. It travels
in `WriteId`, so it reaches the change log and snapshots with the outcome. Its flag shares a byte with the low-water
mark, and other drivers' writes carry no hash.

## The first design: acknowledge a match

Only idempotent writes had a hash, and a match was acknowledged without being applied. With SIGKILL under load, 19 of 9,000
appends were stored twice and 22 of 9,000 first inserts reported an existing row. A generator that repeats its timestamp lost
the third of `x = 1`, `x = 2`, `x = 1`, and a resend after 2,048 other writes was applied again.

## The second design: change nothing, or time out

A resend and a repeated statement with a repeated timestamp are the same bytes from the same address, so no server can tell
them apart. The one must not be applied, and the other must not be acknowledged unless applied. `WriteTimeout` is true for both.
So is applying a write that changes no value, which keeps most resends of idempotent writes free of errors. In the same
test, no write was repeated or misreported, and 42 of 18,000 timed out.

- The hash covers the request, not its evaluated operations, so `now()` does not change it.
- A partition key from `uuid()` sends each attempt to another range. Such a statement first records its hash in a range that
  the request determines, which costs it a second commit.
- Keeping hashes by time would need unbounded memory. A hash instead holds its host and its timestamp, and the range keeps
  each host's latest evicted one. A write that is not later than that is treated as a match.
- Only the Python driver's writes have a hash. gocql does not resend by default, and a hash would give its goroutines
  timeouts for equal statements in one microsecond.
- A coordinator that refuses a resend as `Overloaded` cannot know that it is one. Answering `WriteTimeout` to every refused
  Python write would stop the driver from trying the next node, so that stays the driver's limit.

## First attempts behind evicted hashes

On a busy machine, one coordinator of a bulk load fell over 2,048 writes behind the others in a range, and its first attempts timed out (`BulkClientIT`). A challenge does not help a batch that is applied in part, or a client that never retries.
A partition without any record shows that no attempt was applied, so such a write now passes. A truncation or a recent claim leaves no record either, so each disables the rule.
Writes to stored partitions can still time out. Ending that needs the hashes on disk, which is not built.

## Without driver timestamps

With `use_client_timestamp = False`, a resend equals a repeated statement. A prototype hashed such writes without a time, and
[challenged](late-attempts.md) one that changes a value if its range knew the hash or had evicted one like it. The default retry policy answers a challenge only in a first attempt.
The commit "Prototype a challenge for repeated Python writes without timestamps" has the code and the script.

Python 3.25 inserted rows with a clustering key from `now()` into one partition of three local nodes. Each figure is one run on a busy machine.

| | 0.3.0 | Any equal request is the answer | The answer must echo a marker |
| --- | --- | --- | --- |
| The connection breaks under 300 distinct writes: rows | 600 | 300, all timed out | 300, all timed out |
| The same with 300 identical writes | 600 | 2; 299 timed out | 1; all timed out |
| No fault, 5,000 identical writes, 32 in flight: failures | 0 | **1,175** | 0 |
| Their rate, writes/s | 4,882 | 2,229 | 2,028 |
| No fault, `FallthroughRetryPolicy`, 300 identical writes: failures | 0 | **150** | **299** |
| The same with 5,000 distinct writes, after 2,048 of which the range evicts | 0 | **2,951** | **2,951** |

In the middle column, a new write took another one's challenge, whose answer was then challenged again. The marker fixes that: the driver's retry takes its consistency level from the error,
so the node can choose an unusual one. We had believed that no error makes a driver echo a value.

**It was not kept, nor were [two later variants](../bugs/write-order/resend-without-timestamp.md).** It ends the duplicates, but an application that turns retries off, and so never resends, would get timeouts without any fault. A longer memory would only remove the last row.
Challenging only after the earlier connection has closed would miss a connection that has broken only at the client's end, and still refuse a script that runs twice.
The two applications differ only in how they react to an error, and one of them shows every error to its caller.

### A second attempt: only after the loss of a node

The range reported only a hash that it still held. The coordinator passed the challenge on only within 2 s of losing a peer, and otherwise repeated the write without its hash.
The commit "Prototype refusals of omitted fields and of untimed resends" has the code. On three local nodes of a busy machine, with three runs for each SIGKILL row:

| | Without it | With it |
| --- | --- | --- |
| No fault, `FallthroughRetryPolicy`: failures of 300 identical and 5,000 distinct writes | 0 | 0 |
| The rate of the identical ones, which take two commits | 190/s | 94/s |
| A connection to a live node breaks under 300 writes: rows | 600 | **600** |
| SIGKILL under 5,500 to 9,300 distinct writes: duplicates | 0, 0, 1 | 0, 0, 0 |
| Their failures | 0, 0, 0 | 1, 18, 23 |
| SIGKILL under 200 to 430 identical writes with `FallthroughRetryPolicy`: failures | 1, 1, 1 | **63, 81, 106** |

**It was not kept either.** It fails applications that never resend, and leaves the duplicates of a broken connection. A narrower rule would fail fewer, but not none: the survivors cannot know whether the dead node had sent its answer.
