# Undoing DROP and TRUNCATE

Both were final, and a restore lost the writes since the backup. Both only remove a table id from the schema, so the rows can simply stay.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the rows stay | In the ranges, under their old id, so moves, scrubs and backups cover them | A snapshot of each node's files, which a move or a lost disk loses |
| How the schema lists them | As `Removal`s, which lookups of tables do not find. Older entries have none, so they keep their outcome | Hidden tables, which every test for a dropped table would have to exclude |
| Transactions in flight | Committed parts still apply to the retained table | Refusing them, after which an undrop would show half a batch |
| A successor with the name | Replace it if it is empty. It is renamed first and checked again, so a racing write is kept | Merging, which copies all rows |
| A renamed field of a user type | `ALTER TYPE` renames it in the retained tables too | Matching fields by position at the undrop, which would accept another type of the same name |
| A type that no longer fits, as with a new field in a partition key | The former definition comes back as `T_old` | Refusing the `ALTER TYPE` while rows are retained, or the undrop. Padding the keys would move rows between ranges |
| A coordinator without a cluster time | The metadata leader sets the removal's time once it has one | The coordinator's wall clock, as at first: one that was a day behind had the rows released at once |
| Views | Built again | Retaining them, which needs feeds for expiry |
| A full disk | Release from the level `NEARLY_FULL` on | Releasing at the first refusal, because the space takes seconds to return |

## The space of a release

The base store tolerates 22% of garbage in its blob files, so the release of a smaller table would free none of its large cells. For three minutes after a release,
the collector therefore uses the rule of a view range that has moved away. Using it always would rewrite the shared store after each extraction of a range.

One run on three nodes, with rows of 6.4 KB that were imported alternately into two tables:

| Released | Its cells | `status` showed | Returned | After |
| --- | --- | --- | --- | --- |
| The table with 8% of the rows | 46 MiB | 51 MiB | 41 MiB, **90%** | 4 s |
| The other | 549 MiB | 884 MiB | 560 MiB | 3 s |

The first misses the target of 95%, probably because a file is not rewritten to free under 3% of it. The estimate extrapolates from a sample of the cells, and is now limited to the store's size.
