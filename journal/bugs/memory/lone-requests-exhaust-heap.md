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

**Rejected, without a measurement.** One overdraft for the whole node: a request that holds it for its result would wait for its own next read. Letting apply wait for reads: it blocks a worker.

**Tests.** `LoneRequestMemoryTest`, `LargeCollectionReadTest`. The four clients ran for a minute, with 58 to 79 successes each.

**Cost.** Beside continuous large entries, a small node's reads of rows of over about 4 MB wait, and get `Overloaded` at their deadline.
