# One of three racks held a majority, and nothing said so

**Found by** an independent model tester (layouts).

**How it showed.** With racks of three, one and one nodes, `replication --replicas 5` succeeded. The status had no hint, and the restart of the large rack stopped all requests.

**Cause.** Five voters need all five nodes. The status reported failure domains only for sites.

**Fix.** A hint names each of three or more racks that holds a majority of some range. No placement can avoid it, and refusing the layout would also take away the tolerance of any two nodes.

**Test.** `FailureToleranceTest.namesARackThatHoldsAMajorityOfFiveVoters`.
