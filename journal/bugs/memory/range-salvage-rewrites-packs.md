# The salvage of a range of 16 MiB took 2 GiB

**Found by** an independent model tester (storage).

**How it showed.** After one damaged block in a range's directory, a node with `memory: 640m` reached 2,199 MiB, again at each start.

**Cause.** A salvage copies the change log and the image logs in reverse, and a range's own store gets those writes without the write buffer, which sorts all others.
`PackingSink` merged each descending record into the first pack, and wrote its 64 KiB to the memtable again.

**Fix.** `IncomingDirectory.writeRecords`, the only unsorted path to the sink, sorts each batch. A batch so rewrites one pack for each log.

**Test.** `FileCopyTest.writesAReversedChangeLogWithoutRewritingAPackForEachRecord` allocated 2.8 GB for 660 kB of records before.

**Cost.** None.
