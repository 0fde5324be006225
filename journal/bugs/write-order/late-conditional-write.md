# A conditional write replaced its client's next one

**Found by** a model's review of the documented limits.

**How it showed.** A session pipelined two updates with `IF EXISTS`. The first arrived last, and its value stayed.

**Cause.** Only a later write without conditions refused a conditional one, because refusing after any later write had failed 71 of 1,500 writes of threads that share a session.

**Fix.** For the client jar, whose timestamps state the order, the late write goes before the later one if that covers it and nothing since has changed what it tests. It succeeds without effect, so those threads see no error.
Otherwise it is refused, unless both store the same values. [The design](../../design/late-writes.md#what-remains) says why the stock drivers keep the old rule.

**Tests.** `LateWriteTest.lateConditionalWriteSucceedsWithoutEffectBeforeALaterWriteThatCoversIt` and `lateConditionalWriteIsRefusedIfItCannotPrecedeALaterConditionalOne`.

**Cost.** Threads that share a session with the jar can get `Invalid` where two of their conditional writes to one cell both hold and arrive in reverse order. With 8 threads on 4 rows, that was none of 7,281 updates with `IF EXISTS`, and 77 of 4,212 where half tested a value by storing it again and half incremented it.
The first is missing from the change stream if the second covers it, as a plain one is.
