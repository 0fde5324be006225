# The status tolerated a failure that stopped the cluster

**Found by** an independent model tester (layouts).

**How it showed.** The link between two of three nodes was broken. The third reported a healthy cluster that tolerates one failure, and its restart stopped all requests.

**Cause.** The status tested only the connections of the node that reported it, and counted each serving voter.

**Fix.** Each node lists the members that it does not reach. A link that both ends list is a problem on every node, and only voters that all reach each other count toward a
tolerance, also that of a site's loss. Requiring both ends keeps a node's short stall from counting. A node of 0.4.0 lists none.

**Rejected.** Deciding by whether a follower hears its leader: the leaders move to the node that reaches both others, so all followers do.

**Test.** `BrokenLinkStatusTest`.

**Cost.** With five voters the count can be one too low, because a third voter could lead the two.
