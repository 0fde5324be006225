# Large requests of different kinds exhausted the heap

**Found by** an independent model tester (stress).

**How it showed.** Four clients of a `512m` node each repeated one request: an update of 27 MB, an unpaged read of 27 MB, a JSON row of 24 MB and a row of 14 MB.
The node exited within 17 s. Conversely, an unpaged result of 45 MB always got `Overloaded` from an idle node.

**Cause.** Each account let work that was alone in it exceed the limit, whatever the others held. Only the unpaged result could not.

**Fix.** `MemoryAccounts.allowsOverdraft` is one rule for the node. A read may exceed its account while all accounts leave 35% of the root for a large log entry,
or while no other large entry, replica read or decoding runs. Those three wait for no request, so no cycle forms, also between nodes. A replica's read waits outside its queue, as does a
remote reply. A decoding or an unpaged result is refused. What exceeds both a page and the limit of unsent responses stays counted until it is sent.

Apply never asks. An entry that starts during a large read therefore runs beside it, until that read ends or next grows. Plans, permits of a fixed size, referenced values and backup readers
do not ask either. They count in the sum. The rule is therefore no hard bound.

**Undone.** A lone unpaged result could at first reach 64 MiB. Another independent model tester then stopped a `512m` node in 3 of 3 runs: a client read 62 MB slowly, which apply ignores,
beside an update of 10,000 rows and two writers of 1.1 MB values. That reader also made all other results of 4 to 10 MB `Overloaded`. The refusal is the lesser bug, so it is back.
Without that reader, the four clients and those two writers stopped the node in one of two runs.

**The lone result, again.** It now gets its whole account, which is 54 MiB with `512m`, while the overdraft rule allows that. A larger one is `Invalid`, with that limit, as are such keys and aggregates.
While it is unsent, no other result counts as alone, and the next one gets under 10 MiB.

**What was live.** On a machine with little free CPU time, those six clients stopped no `512m` node in four runs. With a second JSON client, a slow reader of 35 MB and a view, 208 of 216 MiB were in use
after a full collection. Heap dumps of such loads showed two things that no account counted:

- A buffer of over 30 MB that held one update. Its permit ends once RocksDB has the rows, but a scan's snapshot kept it until the next rotation, which follows the next large write.
  `BufferedStore` now retires it at once, so the next sweep narrows or spills the snapshots that were opened on it.
- Over 40 MB for one JSON row: the reply, its values and the text. Only statements with functions reserved that, so a replica started the next large read beside it.
  `ResultMemory.countReply` now counts it. It refuses nothing, and large reads wait.

Without the view, with a JSON row of 20 MB and a heap reduced to 160 MiB, the node exited in 2 of 3 runs before these changes and in 0 of 4 after them. The highest use after a full collection fell
from 151-156 to 127-144 MiB. The runs had different amounts of CPU time.

**Tried.** Holding the permit until the oversized buffer is recycled, without retiring it. That needs a timeout, because a reader of changes waits for the permit with an open snapshot. With 1 s, a snapshot
outlasted it, and that node exited in 1 of 3 runs.

**Still open.** An entry does not wait for running reads or for unsent results. A snapshot that opens while an oversized buffer is copied keeps that buffer until the following one is retired.
An entry of 80 MiB, unpaged and unsent results of about 60 MiB, and the write buffers of both stores add up to about the whole heap.

**Rejected, without a measurement.** One overdraft for the whole node: a request that holds it for its result would wait for its own next read. Letting apply wait for reads: it blocks a worker.

**Tests.** `LoneRequestMemoryTest`, with one expected failure; `LargeCollectionReadTest`; `BufferedStoreTest.snapshotPinsObsoleteMemoryOnceAnOversizedWriteHasReturned`.
The four clients ran for a minute, with 38 to 49 successes each on a busy machine.

**Cost.** Beside continuous large entries, a small node's reads of rows of over about 4 MB wait, and get `Overloaded` at their deadline. They also wait while another large row is decoded.
A write that exceeds both 20 MiB and the write buffer makes retained snapshots spill to the disk one rotation earlier.

## Conditions of the open cases

- **Large requests can exhaust the heap together, because the memory accounts are no hard bound.** Small nodes, if a write of tens of megabytes starts during a read of that size or a backup; seen once with `memory: 512m`. Before `upgrade --finalize`, also [many such reads through one node](change-replies-exhaust-coordinator.md).
