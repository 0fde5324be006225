# `undrop` hung, or reported a failure after it had succeeded

**Found by** an independent model tester (backup, history).

**How it showed.** With one of three nodes down, the command still ran 90 s after its view answered. With 48 indexes it exited 1 with "job 49 does not exist". With a range that had no majority, `POST /v1/undrop` answered 409, which promises no change, although the table was back.

**Cause.** The command waited for each build job in turn. A build waits for every member, and the metadata keeps only 32 ended jobs. The server mapped every failure of the schema change to 409.

**Fix.** The command polls the status. A build that is absent has ended, and while a node is down, a view that answers suffices. A timeout gets 503, with the message that the change is committed.

**Test.** `UndropWaitIT` and `UndropStatusTest`.
