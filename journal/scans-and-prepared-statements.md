# Scans, paging and prepared statement ids

These choices were reasoned, not timed. On three real nodes, 1,752 random statements with small pages gave the same bytes
as the in-memory test database, and 3,000 forged paging states were each answered or refused as invalid.

## Scanning many token ranges

One read covers one token range. With 1,024 ranges at about 1 ms each, a scan of a small table in sequence takes half of
the Java driver's 2 s timeout.

| Option | Outcome |
| --- | --- |
| Return a short page after a time budget | Rejected: a Node application that reads one page of a small table silently misses rows |
| Read all ranges at once | Rejected: a large table fills the page from its first range, and 1,023 results are discarded |
| Read ahead in a window that doubles from 1 to 32 while ranges end early | Chosen: a large table costs one read a page, and an empty one about 36 round trips |

Rows pass through in the native protocol's encoding, without keys, so a result with too many rows cannot be cut. It is
read again with the exact limit.

The first version bounded each page but not their sum, so 500 concurrent pages of 16 MiB could exhaust the heap.
`ResultMemory` now counts what exceeds 256 KiB in each unfinished result, and the window is also limited to about 1 MiB.

## Paging state

A signed state needs a secret shared by all nodes. Instead, the state holds only a range index and a key, which is
intersected with the ranges that the statement selects. A forged state can then skip or repeat rows that the client may
read anyway, and nothing else.

## Prepared ids after a table is created again

If `DROP` and `CREATE` change a column from `int` to `float`, a client's prepared metadata is wrong. The first idea was to
hash the types into the id. It was dropped, because drivers expect a second `PREPARE` to return the same id. So the id
hashes only text and keyspace, a change of variable types answers `Unprepared` as Cassandra does, and every result carries
its column metadata, even when the client asks to skip it.
