# A Java session never reconnected after its site had stopped

**Found by** an independent model tester (assumptions).

**How it showed.** Both nodes of a site got SIGTERM in turn, and only the first was started again. The session had no node for all 90 s.

**Cause.** The second node had announced the first as removed, and closed the control connection before the driver had added it again. The driver reconnects only to nodes that it knows, and never to its contact points.

**Fix.** A node closes no control connection while its own events may have left the driver without a node. Before it stops, it announces all nodes as new, and serves the connection for 3 s after the last event (`StopNotices.mayLackNodes`).

**Rejected.** Announcing a removal only if two other nodes of the site remain. Every stop in a site of two would then fail the requests in transit, and a site of three would still be exposed.

**Still open.** If all other nodes of the site crash in those seconds, the session reconnects only when one of them returns.

**Test.** `StoppedSiteTest`.

**Cost.** A stop within 3 s of another node's takes up to 3 s longer, on a node that has the control connection of a Java driver.
