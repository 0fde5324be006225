# The start reserve was too small for many range stores

**Found by** an independent model tester (storage), by reading. No start of such a node was run.

**Cause.** Each open of a store writes a new info log of 68 KB, its options and a manifest. The reserve had 8 MiB and 128 inodes, but a node can have 128 range stores.

**Fix.** `StartReserve` adds both amounts for each 24 range directories, and grows while the node has space.

**Test.** `StartReserveTest`.

**Cost.** Up to 40 MiB more on such a node.
