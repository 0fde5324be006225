# Holding writes in front of saturated event loops

## Problem

On a saturated node, admitted writes queued for seconds in front of heartbeats, votes and proofs. Leaders stepped down, and [view reads failed](view-reads-under-saturation.md).
A cold cluster that got twice its capacity acknowledged under 5% of the writes.

All figures come from the scenarios of `SaturatedNodeTest`, in simulated time: three nodes whose one core is 100 to 300 times slower than a real one.

## Options

| Option | Result |
| --- | --- |
| A priority queue for Raft messages and proofs | Not built. A heartbeat names the entry before it, and a proof must follow the view rows that it covers, so neither can overtake a dispatched write |
| A lower admission limit | [Tried before](view-reads-under-saturation.md). It refuses writes that could wait |
| A window that follows the write latency or the pings' round trip | Not built. A slow disk or link raises both, and needs more writes in flight |
| **A window that follows the event loops' delay** (`DispatchWindow`, `LoopDelayMeter`) | The excess waits in `HeldWrites`, where its outcome is still certain |

The delay is that of an empty task, on this node or on the faster of two peers. Below 80 ms there is no limit.

## Results

Failed reads, and in brackets acknowledged writes, over two or three seeds before and four after:

| Scenario | Before | After |
| --- | --- | --- |
| `SERIAL` reads beside 32 writers of 20 rows | 72 of 100 (192-273) | 0 (160-162) |
| Ordinary reads beside them | 34-54 of 100 (83-118) | 0 (511-515) |
| A node dies while another is slow | 29-48 of 100 (877-1,530) | 0 (1,450-1,983) |
| One node is cut off, and returns | 0-1 of 100 (1,591-1,889) | 0 in 60 seeds (1,722-2,251) |
| 128 writers, no fault | 0 (1,874-1,899) | 0 (1,959-2,275) |
| 5,000 writes at a cost factor of 100; 150; 200; 300 | (3,272-3,374; 204-230; 19-42; 0-1) | (4,894-5,000; 1,840-2,058; 642-767; 25-82) |

**Cost.** Writes give way to `SERIAL` reads. Without a fault, 13 to 127 writes of the 128 writers failed, against 21 to 39.

## Each change

| Change, in this order | Gain |
| --- | --- |
| The window, with one target of 80 ms | `SERIAL`: 11-23 failed reads. Death: 2-22 |
| An attempt's timeout grows by eight loop delays, later twelve | `SERIAL`: 5-7. Cost factor 100: 4,700 acknowledged writes instead of 3,400 |
| 50 ms, later 40, while there are `SERIAL` reads, and a smallest window of 16 KiB | `SERIAL`: none in 12 seeds. With 24 KiB, one read failed in four of them |
| Retries pass the window, overdue pings count as delay, and reads have their own retry budget | Death: none. These were measured only together. Writes had used up the budget that a declined read needed |
| A saturated coordinator reads its own replica, and asks for no recent proof | Ordinary reads beside the 32 writers: 510 writes instead of 150 |
| A declined read returns to that replica | Partition: no failed read in 60 seeds, against 3 in 30 |
| The limit starts at 80 ms, but shrinks only from 400 ms or at a timeout | Cost factor 200: about 650 writes instead of 90 |

## What failed

- **One target for all loads.** At 250 ms the 128 writers got 1,569 to 1,694 writes, and 140 to 306 failed, because smaller batches cost more. At 400 ms an open loop overran the nodes before the window closed.
- **A limit that does not grow during saturation** froze a closed loop at its trough: up to 578 failed writes.
- **A longer attempt timeout for all reads** failed up to 9 reads in the partition. They need the timeout to leave a silent replica.
- **Fewer appends in flight to a follower that trails the majority** cut its queue from 2.0 to 1.45 s. No read failed without it in the end, so Raft is unchanged.

## Not solved

- The test of a cold cluster is still expected to fail. It offers 1,000 writes/s to nodes that complete about 100 in a closed loop, so no order of work can pass it.
- A real node runs its loop at a higher priority than its workers. Where only the workers are saturated, the window stays open, and [view lag](local-admission.md) limits the writes.
