# A record that reused a hole could block its leaf for ever

`ClusterSimulationTest.fencedSurvivorsKeepEveryPromise` never ended. A writer of the resident store compacted one leaf again and again, which would have hung a real node's thread.

A leaf of one record cannot be split, so any two records must fit a page. `maxInlineBytes` ensures that for records with up to 16 spare bytes. The [reuse of holes](../../design/row-replacement.md) gave a record up to 48.
In the failing run, a page of 512 bytes had one record with a capacity of 266, and the next record needed 222 and a slot. With the real pages of 8 KiB, it takes two adjacent records of almost 4 KiB.

A record now takes a whole hole only if that stays within half of the page. No release had the fault. That simulation is its only test.
