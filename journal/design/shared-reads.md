# One scan for equal view reads

**Problem.** On 60 machines, the replicas of the busiest partitions had up to 1,800 waiting reads for 20 s after a load. Hundreds were equal, and each scanned the disk for 1.5 ms.

| Option | Assessment |
| --- | --- |
| Equal reads wait for the first, and then find the rows cached | If the cache does not admit them, they only run one after the other |
| The store shares a load between its iterators | Their snapshots differ, and each would still hold a worker |
| Give a running scan's result to later reads | Its snapshot may precede their arrival, which breaks `SERIAL` |
| **Reads join a scan until it opens its snapshot** (`SharedReads`) | It needs no cache, and works for cached partitions too. Those that join later share the next scan |

The scan passes the gate with the latest arrival of its group. A result with a retained snapshot or over 256 KiB, and any refusal, answers one read, and the others run by themselves. A group has at most 16 reads.
Groups form only while four reads of the shard are unfinished, so an idle node neither hashes a request nor delays one.

**A mistake.** At first a shared result cost its class nothing, although its messages cost as much as the scan of cached rows. At ten times the peak, pages then ran at 140% of their peak rate. Each is now charged for its bytes.

In the simulation, 36 equal reads take 6 scans. **The gain on real nodes was not measured by itself.**
