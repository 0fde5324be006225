# The baseline

The tag `baseline` is commit `57d548f4b8ff2df1b0764b960b6b0cb1230e6833`: the first version that does the whole main job,
and the one that was measured against Cassandra. Later versions are compared with it; the figures are in
[the figures of 0.2.0](speed-before-0.4.0.md).

It is a reference for speed only. Fault tests later found bugs in it that lose data; see [simulation.md](simulation.md)
and [review-findings.md](review-findings.md). Its disk format was never released, and later commits do not open it.

## What the first measurement showed

We expected the peak to be the hard part. It was not: the untuned version reached 10.9 times Cassandra's peak on
`projected`. What it missed were the service limits. At half of its peak it still used 10 of 12 cores, because CPU per
write rose from 252 to 457 µs as batches shrank. Any flush or compaction then saturated a node's two cores, and write
p99 was 42 ms. [speed.md](speed.md) continues from there.

One Cassandra run of `full` had 1,250 timeouts and 13 checker violations (4 stale rows, 2 missing rows, 6 old values and
one value never written). The last kind turned out to be [partial view rows](benchmark-checker.md#unwritten_value-on-cassandra).
