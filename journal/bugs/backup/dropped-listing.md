# One dropped S3 connection failed a job

**Found by** an independent model tester (assumptions).

**How it showed.** A listing that ended after its headers failed a backup or restore at once, instead of being repeated.

**Cause.** The SDK reports a body that fails at its first byte as `UncheckedIOException`. `LocationStorage` took only `IOException` for a failure of the location.

**Fix.** It also takes `UncheckedIOException` and `DirectoryIteratorException`, which a directory's listing throws. A failure while pruning still ends the job, whose backup is then complete.

**Test.** `S3FailureTest.listingThatEndsAfterItsHeadersIsAStorageFailure`.
