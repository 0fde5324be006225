# Stopping `compare --fix` left values deleted

**Found by.** An independent model tester (clients).

**How it showed.** After SIGTERM, up to 128 of 800 rows were missing from the target.

**Cause.** A fix sent its delete and its writes as separate requests.

**Fix.** They are one batch on one partition, which is atomic and isolated.

**Rejected, and what remains.** A row with over 10,000 distinct expiries exceeds a batch, and takes several.

**Test.** `FailedRequestIT.fixIsCompleteAfterItsFirstRequest`.

**Cost.** A row's fix must fit one request.
