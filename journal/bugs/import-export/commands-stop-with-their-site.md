# Commands stopped with the site of `--host`

**Found by** an independent model tester (clients).

**How it showed.** When that site was lost, `changes --follow` printed nothing more, and `import` and `export` failed, while the other sites served.

**Cause.** Their sessions, and the connector's, ignored the nodes of other sites.

**Fix.** They fail over to other sites. A command first connects without that, because another data centre of Cassandra could lack writes.

**Test.** `SiteFailoverIT`. The connector has the same two settings, and no test of them.

**Cost.** In a cluster of several sites, a command connects twice.
