# A drop on a full disk freed only the files of one round

**Found by** an independent model tester (disks).

**How it showed.** After the `DROP` of a fifth of the large cells on a full disk, 31 of 140 MiB returned.

**Cause.** Only the first count after a deletion applied the low garbage limit. The files that did not fit in that round then fell under the ordinary limit of 22%.

**Fix.** `BlobCollector` keeps the limit of a round that has postponed files.

**Test.** `BlobStoreTest.freesASmallRangeInSeveralRoundsOnAFullDisk`.

**Cost.** The copies that a disk with free space makes too.
