# A fenced survivor hid a value whose renewal then committed

Found by an independent model tester, on real processes, before any release. A conditional renewal was only in the leader's log when another voter died. After the value's expiry, the
[fenced survivor](../../design/fenced-survivor.md) returned no row. The dead voter returned, the renewal committed with its old time, and the row was back, for 9 of 24 keys.

## Cause

A leader makes a read [wait for uncommitted conditions](read-hides-renewed-lease.md). The survivor's design considered only committed entries. It cannot wait: as a follower, it has not even seen that entry.

## Fix

Invariant: a fenced survivor proves no expiry. A base read is refused if it meets one after the second of the last applied entry. Its proofs are [partial](../../design/partial-proofs.md), with a third stamp that satisfies `SERIAL` reads and no expiry.

| Rejected | Why |
| --- | --- |
| A complete proof while no row of the range is due | The dead leader's log may hold a write with a short TTL and its renewal. A view could show the state between the two, with that proof still fresh |
| An ordinary partial proof | It would refuse all `SERIAL` view reads and index lookups, also without any TTL |

## Test

`FencedLeaseRenewalTest`, for a former leader and a follower, and for a table and a view.

## Cost

While any range is fenced, a view read that meets a value which has expired since the failure is refused, whichever base range has its row.
