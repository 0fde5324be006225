# A disk that filled suddenly could end the node's process

**Found by** an independent model tester (storage). Release 0.4.0 has it too.

**How it showed.** In about one of ten fills by another program, the node announced a restart within its process, and exited 2 ms later.

**Cause,** by reading. A filling disk lowers the log's size limit, which requested a sync with an inline executor. A failed sync throws on its waiter's executor, here the writer's thread, whose uncaught exception stops the process.

**Fix.** That sync has no waiter. The failure persists, so the next real waiter gets it.

**Test.** `SimulatedRaftLogTest.diskLimitThrowsNoFailureOnTheWriterThread` failed before.
