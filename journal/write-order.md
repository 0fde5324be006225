# Write order

## Problem

All stock drivers stamp each write with the client's clock. Under last-write-wins, a dispatcher whose clock is one
second slow has its acknowledged reassignment silently discarded. But ignoring timestamps is wrong too: a driver sends
pipelined writes to different coordinators, and only their timestamps keep the order in which one client issued them.

## Options

| Option | Slow clock of another client | One client's pipelined writes | `USING TIMESTAMP` |
| --- | --- | --- | --- |
| Timestamps decide, as in Cassandra | Acknowledged write is lost | In order | Works |
| The log decides | Wins | May be swapped | Meaningless |
| The log decides, and the stored timestamp is raised | Wins | May lose to a raised timestamp | `WRITETIME` lies |
| Timestamps within one writer, the log between writers | Wins, or is refused | In order | Works |

The last was chosen, by this reasoning and without measurements. Each cell stores its writer: a hash of the driver's
`CLIENT_ID`, or of the connection. A write from another writer that is more than 2 s old and meets a higher timestamp is
ambiguous: a slow clock, or a delayed or replayed write. It is refused whole rather than guessed at.

## Consequences

- Conflicts are settled at apply, so the stored row is the visible row. Reads and view derivation never compare
  timestamps, and view rows have none.
- Stamps are stored once per record and numbered. A row that one INSERT wrote has one stamp, not one per cell.
- A cell must beat the stored cell, the row tombstone and every covering range tombstone. Checking only the stored cell
  would let a writer's delayed update override its own later delete, once another writer had revived the row.
- Range tombstones are a list in one record per partition. Separate, non-overlapping records would need an iterator for
  each write of a clustered table; the list needs one point read, which a Bloom filter usually answers. A tombstone
  drops those that it covers, so a queue that deletes below a rising key keeps one. Silently dropping old ones would
  change results, so a partition refuses its 10,001st distinct range delete within 10 days.
- A statement that takes several log entries is never refused by timestamp, as the refusal would leave it half applied.
- Tombstones expire after 10 days on the leader's clock. The base scrub proposes their purge as log entries, so the
  replicas' digests stay equal.
