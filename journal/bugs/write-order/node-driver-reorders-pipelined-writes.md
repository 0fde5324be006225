# The Node driver reorders pipelined writes before it takes their timestamps

**Found by** an independent model tester (clients), with version 4.10.0. Release 0.4.0 gives the same results.

**How it showed.** `Promise.all([write(1), write(2)])` left 1 in the row in 10 of 10 trials, without a fault: if the first write was the first use of a prepared statement, a prepared statement before a text one, or a prepared batch before a prepared statement or text.

**Cause.** The driver takes a timestamp when it constructs the request, after it has awaited the preparation. A call with more such steps gets the later timestamp, and is sent later.

**Why no server can prevent it.** The requests have the same bytes, order and timing as those of an application that has made the calls in the other order. Refusing them would refuse all pipelining.
A second model read the driver's source and logged its requests: both orders of the calls send the same sequence, also at a statement's first use.

A second reviewer confirmed this in the source of 4.10.0, whose request constructors take the timestamp, and by logging the requests. Both orders of a prepared and a text statement sent the text first.
Both orders of a new and a known prepared statement sent `PREPARE`, the known one, and then the new one. So not even the `PREPARE` shows the order of the calls.

**Remedy.** With the `timestamp` option on each write, from one generator, 0 of 250 trials failed. The manual had promised the order without it, and now requires it.

**Fix.** A wrapper for each of the Node and Python drivers takes the timestamp at the call, and declares it with a random writer id, as the [client jar](../../design/client-jar.md) does. Python sessions of one host were one writer before.
Timestamps do not order a condition, so that waits for the earlier writes to its partition, and holds up the later ones. `status` names a client whose connection has had two writes in flight without a declaration.

**Rejected.** Sending every write of a partition in turn, as the ordered session does, needs its CQL parser. Without that, an application of text statements would get one write for each round trip.
Blocking the Python caller is simpler than a queue, but deadlocks in a callback, from which `execute_concurrent` sends.

**Tests.** `DriverIT.wrappersApplyPipelinedWritesInTheOrderOfTheirCalls`, `ClientAdvisorTest`. Without the wrapper, `appliesPipelinedWritesOfTheNodeDriverInTheOrderOfTheirCalls` is still expected to fail.
