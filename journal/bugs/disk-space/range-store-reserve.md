# Deletes freed no space of a full node's range stores

**Found by** an independent model tester (storage), as a lead.

**How it showed.** A node with `memory: 512m` and two range stores filled its disk with 401,000 rows of 900 bytes. 40 s after half were deleted, the table files still had 403 MiB, and only 15,000 new rows fitted.

**Cause.** The reserve for a compaction is at most 16 write buffers. A range store counted its eighth of the buffer, 23 MiB, but has table files of 64 MiB like the shared store. So no compaction fitted.

**Fix.** Every store uses the node's whole buffer for that limit, as the manual said. The same disk now takes 300,000 rows. The deletes shrink the files from 353 to 241 MiB within 10 s, and 147,000 new rows fit.

**Test.** `RangeExtractionTest.reservesTheSpaceToCompactADedicatedStore`.

**Cost.** A node with range stores refuses writes earlier, by at most the size of its largest store's table files. A disk that 0.4.0 has filled may need that much space added once.

An independent model tester (storage) upgraded one node of a 0.4.0 cluster whose disks were 83% full, and all inserts then got `Overloaded`. Deleting half of the rows did not end that within 40 s, on busy cores (one run). The upgrade steps now name the larger reserve.
