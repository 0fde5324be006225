# Garbage collection

## Problem

After release 0.1.0, write p99 at 40,000 writes/s rose from 17-18.5 ms to 40-52 ms, and CPU per write by a few percent. Seventy-five
commits lay between the two. The nodes' GC logs showed the cause at once. One run each, `projected`, 1,000,000 rows, at 40,000 writes/s
on a busy machine:

| | Pauses a second on each node | Median pause | Share of the time |
| --- | --- | --- | --- |
| Release 0.1.0 | 0.28 | 6.8 ms | 0.19% |
| With [feed streams](feed-streams.md) | 3.2 | 16.7 ms | 5.9%; 11% at peak |
| With the deltas as bytes (2,000,000 rows, 25,700 writes/s) | 0.25 | 8.1 ms | 0.28% |

Sources had begun to keep their last 32 MiB of view deltas, as some 400,000 small objects that each lived for about a second. Every
young collection copied them. G1 answered by shrinking the young generation to its minimum, so it also promoted them, and ran mixed
collections. A write passes three or four nodes and a `SERIAL` read all of them, so nearly every slow request had met a pause.

## Decision

A delta is an object only until it is released, normally for a few milliseconds. `DeltaArchive` then encodes it into a chunk that
is recycled, and so is never copied again. The rule for this code: whatever a node keeps for each write must be bytes in a long-lived array.

| Rejected | Why |
| --- | --- |
| Pages for each range | A range with few writes would lose its newest deltas with its oldest, and 768 open pages waste a third of the limit |
| Encoding on the apply worker, and frames that refer to those bytes | One slow subscriber's queue would hold every batch of which it has a single row |

## What remains

Pauses of 40 to 130 ms occur while the heap is first touched, and nearly all their time is system time: on this virtual machine the host
supplies a page at its first use. They end after a minute or two of load. `AlwaysPreTouch` would move them to the start, against
the targets for start time and idle memory.
