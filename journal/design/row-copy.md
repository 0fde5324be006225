# Copying a row in one log entry

## Problem

A CQL statement has one write time and one TTL. So `import --keep-writetime` sent a statement for each, and split a long list into several requests. An application's
write between them could [misorder the list](../bugs/import-export/import-reorders-appends.md), and a value above the request size could not be copied.

## Options

| Option | Result |
| --- | --- |
| Name each element's predecessor, and read the list before and after (0.3.0) | Reported a wrong order, but did not prevent it |
| One `MERGE` statement that binds all cells with their times (`RowCopy`) | Chosen. No write can come between the elements |
| Store the chunks of a larger copy in the range | Not built. It needs replicated state and cleanup |
| Stage them in the coordinator's memory (`ChunkStaging`) | Chosen. A copy that is lost with its node has had no effect, so the client sends it again |

## Positions of the new elements

Removing the second read also removed the report for a long list whose stored elements have another order than the file's. The cause was not the length, as first assumed: apply put a new element after
its nearest stored predecessor, and matched equal elements from the end. So `[0, 7, 0, 1]` copied onto `[0, 0, 7]` gave `[0, 0, 1, 7]`, and with one write time `[0, 5, 0]` onto `[0, 5]` gave `[0, 0, 5]`. Release 0.3.0 did that
to short lists without a report. The options were compared by reasoning.

| Option | Result |
| --- | --- |
| Read each list back and report it | A read for each row, and the order stays wrong |
| Refuse a copy whose order differs | Refuses ordinary rows: two clients' dual writes can reach the two databases in different orders |
| Follow the highest matched index | Misorders `[0, 5, 1, 7]` onto `[0, 5, 7, 0]`, which was right before |
| Align both lists from the start, with the counts of each element (`CopyAlignment`) | Chosen, for entry format 5. It is exact if the stored list is a subsequence of the copy, and linear after the existing sort |

## Cost

Staged copies together take at most the size of the largest write on each node, so an abandoned one can block other clients' large rows until its timeout. A very large
set or map still takes several copies, whose order does not matter. A Cassandra target keeps one statement for each write time (`CassandraCellWriter`).

## Tests

`MergeTest`, `CopiedWriteTest` and `FailedRequestIT`.
