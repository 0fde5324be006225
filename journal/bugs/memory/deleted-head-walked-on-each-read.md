# Each read walked the deleted head of a partition

## Symptom

A client read the first 100 rows of ten view partitions, 20 times a second, while rows with a TTL of 10 s were inserted at 21,000/s. Those reads took 12 to 16% of the nodes' CPU time in RocksDB's
iterator, and had a median of 339 ms. Expiry reached only 0.67 to 0.72 of the offered rate.

## Cause

The write buffer had turned a run of deletions into a range deletion. The [resident store](../../design/resident-store-default.md) relies on gap flags instead, and a scan set none in two cases:

- On a replica that does not fill its cache, which is each but one once the views exceed it.
- Beyond the first 512 KiB that it read from the tier. Rows whose deletion was not flushed yet counted too, so a head that moved faster was never reached. They also made the scan look long, and so seldom admitted.

`DeletedHeadTest` reproduces both. The profile does not tell which prevailed on the nodes.

## Fix

A scan that reads the tier before its first row notes its first bound. If a recent scan had the same one, it caches the empty keys and that row, on every replica and whatever the admission policy.
That takes two records. The hidden rows need no copy, because their deletions stay resident for as long as the load is valid. The first row is needed, because a scan uses a gap only up to a record.

A range deletion was not rebuilt. It would make a read change the disk, and start a checkpoint within 5 s. So the tombstones stay until RocksDB's deletion collector compacts them, and are walked again by the first two reads after a restart or an eviction.
A run of deletions *after* the first row is cached only by the ordinary admission.

## Result

One run on six shared cores of a busy machine, whose insert peak allowed only 12,942 inserts/s. So it does not show that expiry keeps up at 21,000.

| | Before, at 21,135/s | After, at 12,942/s |
| --- | --- | --- |
| View reads in the tier's iterator, share of the CPU time | 12.4% | No sample in 20,206 |
| Median read, ms | 339 | 6.5 |
| Rows removed, of those due | 0.67 | 1.00 |
| Point reads of the tier | 8% | 2% |

## Not changed

Most of the point reads are inserts of new keys, which probe the Bloom filter of each sorted run. Once the base store evicts, it loses the gap flags that answer those, and nothing restores them.
They took 23% in one earlier run. 0.5.0 was not profiled on this load, so it is not known whether that is a regression. The scans of the expiry index take another 2 to 3%.
