# Link probes made ScyllaDB's Python driver return another request's rows

**Found by** a model review of what the code assumes about drivers.

**How it showed.** After one request of 9 s, one of the next 350 concurrent reads returned another key's row. The driver's handling of stream ids was emulated from its source.

**Cause.** While it [holds a late response](late-response-acknowledges-other-request.md), the node tests the link with small frames. They were responses with the unused stream id 32767, which the driver 3.25.0 discards.
A driver with the fix of 3.26 adds that id to its free ids, once for each probe. ScyllaDB's fork has that fix since 3.24.6, and so have unreleased builds of 3.25.0.

**Fix.** The probe is the event that this node is up. An event has no stream id, and only the control connection has a listener for it. The guard is also off for the fork's releases that do not need it.

**Rejected.** A TCP keepalive would need no frame, but Linux sends at most one a second, and does not count it as a retransmission.

**Tests.** `ReusedStreamIdTest.sendsNoResponseWithoutARequestWhileItHoldsALateOne` and `knowsWhichScyllaPythonDriversReuseIds`.
