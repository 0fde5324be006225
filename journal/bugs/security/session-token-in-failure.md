# A job's failure quoted the S3 session token

**Found by** an independent model tester (access).

**How it showed.** With a line break inside `AWS_SESSION_TOKEN`, a backup failed with the whole token in its message, which a role with only `MONITOR` could read.

**Cause.** The JDK quotes an illegal header value in its exception, and the job stored that text.

**Fix.** `S3Clients` refuses any of its variables with a control character, and names only the variable.

**Test.** `S3FailureTest.variableWithALineBreakIsRefusedWithoutItsValue`.
