# Catch-up under saturation

## Problem

In one overload run of the `full` profile, a view replica stayed in catch-up, and so unreadable, for 13 minutes. A catch-up
sends a row's large cells with every change, which is about 2.6 times the bytes of live frames.

## Causes and changes

| Cause | Change | Evidence |
| --- | --- | --- |
| Feeds took turns. If all catch-ups together are slower than the writes, none ever finishes | The feed that is least behind goes first. Each one that becomes live frees capacity | `CatchUpTest`, in simulated time: readable after 61 s; in turn, not after 120 s |
| A chunk waited until the range's commit index was verified, which a loaded node reaches late | It waits for its snapshot's index | Reasoned; not measured by itself |
| One bulk frame made the send queue "long", which sent every live feed on that connection into catch-up | Bulk data waits at 1 MiB, and live feeds give up only above that plus a chunk | Reasoned |
| A full view write queue dropped live and bulk frames alike | Bulk frames are dropped at half | Reasoned |

Least-behind-first, and not oldest-first, keeps a node that returns after hours from delaying a healthy one's short catch-up.

## What failed

- We could not reproduce the 13 minutes on real processes. Three nodes with 768 MiB under `full` at 3,000 requests in flight,
  one of them stopped for 10 s, were readable again after 22 s before the changes and 20 s after, with 63,000 and 39,000
  rows of catch-up. That is one run each, on an overloaded machine. So the fix is shown only in the simulation.
- Dividing a chunk into frames of 1 MiB, to keep the send queue short, made a livelock: only the last frame moves the
  cursor, and a subscriber with a small queue always dropped the second. `ViewMaintenanceFaultsTest` caught it.

## What remains

A feed gets one chunk, 1,024 rows or 4 MiB, per round trip. With chunks of 4 rows instead of 6, `CatchUpTest` fails in either
order, because one base range then changes faster than that. Real clusters would need very few ranges, or one very hot one.
