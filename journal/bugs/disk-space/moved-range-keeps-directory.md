# The directory of a moved range stayed until a restart

**Found by** an independent model tester (history), who saw the error once in a node's log.

**Cause.** RocksDB deletes its trash files concurrently. A file that was gone ended the deletion of the directory, which had already left the queue.

**Fix.** `Directories.deleteGradually` skips a missing file. The race was not reproduced on real processes.

**Test.** `DirectoriesTest.gradualDeletionSkipsAFileThatIsGone`.
