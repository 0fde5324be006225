# An almost empty set took three edits a second

**Found by** a model review of public reports about other stores.

**How it showed.** After 60,000 elements had passed through a set in 10 days, most of 20 edits a second timed out, and delayed the writes of other tables in that range.

**Cause.** Each edit inserted all element tombstones into a tree, with about a million comparisons of typed keys.

**Fix.** They stay in their sorted list, as live elements do. An edit finds its key by binary search, and the result merges both (`ElementEditor`). The stored bytes are the same.
With three nodes on three cores, none of 294 edits at 20 a second failed, and the slowest of 1,240 writes to another table took 205 ms.

**Limit.** An edit still decodes and rewrites the whole column, so its cost is linear in the tombstones. A record for each element would end that, and needs a new table format.

**Tests.** `ElementEditorTest`.
