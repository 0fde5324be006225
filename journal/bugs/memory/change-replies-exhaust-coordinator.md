# Many consumers of large changes stop their coordinator

**Found by** an independent model tester (crashes).

**How it showed.** With `memory: 512m`, 32 consumers read changes of 28 MB through one of six nodes, which exited with `OutOfMemoryError`.

**Cause.** By the code, the coordinator reserves nothing for a remote reply, and each replica bounds only its own queue.

**Fix.** **Open.** No fix was tried. A replica should answer a page that exceeds the coordinator's reservation with its size, which changes the protocol.

**Test.** `ChangeReplyMemoryTest`, which is expected to fail.
