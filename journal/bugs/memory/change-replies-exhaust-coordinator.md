# Many consumers of large changes stop their coordinator

**Found by** an independent model tester (crashes).

**How it showed.** With `memory: 512m`, 32 consumers read changes of 28 MB through one of six nodes, which exited with `OutOfMemoryError`.

**Cause.** By the code, the coordinator reserves nothing for a remote reply, and each replica bounds only its own queue.

**Fix.** From feature version 7, every read that goes to another node states how many bytes of rows may answer it: 4 MiB, or what the coordinator has reserved. A replica answers a larger result with
its size. The call waits in `ReplyReservations`, and asks the same replica again. The rule is in `RequestChannel`, so it also covers large rows of tables and views, and referenced values, which had the same mistake.

**Test.** `ChangeReplyMemoryTest`.

**Cost.** A remote result above 4 MiB is read twice, and takes one more round trip.
