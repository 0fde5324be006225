# A cut-off rack closed its clients' connections

**Found by** a check of client histories against the manual, which promises `Unavailable`.

**How it showed.** Two of five nodes were cut off together. Of 40 awaited writes of a client without a driver name, 20 got `Unavailable`, and 20 a closed connection, which is an unknown outcome.

**Cause.** Such nodes closed the connection after each error, so that the client would [choose another node](../../design/planned-events.md#grey-failures). gocql reconnects at once. What moves it is a `DOWN` event
on its control connection, and a cut-off node sent those for all healthy nodes.

**Fix.** The closing is deleted. A node that can serve no range reports no peer as down (`NodeStatusMonitor`).

gocql 1.7.0 with round-robin routing and one retry; about 3,100 writes from 5 s after the partition on, one run each:

| Control connection | Before | After |
| --- | --- | --- |
| On the majority | All succeed. 6 earlier ones had an unknown outcome | All succeed |
| On the cut-off rack | **None succeeds**; 147 unknown, and 125 earlier | 80% succeed, and 20% get `Unavailable`; none unknown |

**Limit.** A client that takes no events, or takes them from that rack, keeps sending there, and needs a retry for each cut-off node. The client of the earlier measurement failed 9% of its writes
without the closing, and 0.2% with it. A cut-off node could report itself as down, but it cannot tell a partition from an outage of the others, after which drivers would know no live node.

**Tests.** `ClientSheddingTest.keepsAConnectionOpenAfterARefusal`, `DriverMetadataTest.reportsNoPeerAsDownWhileItCanServeNoRange`.
