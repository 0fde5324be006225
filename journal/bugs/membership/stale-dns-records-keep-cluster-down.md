# Stale DNS records kept a restarted cluster down

**Found by** an independent model tester (operator).

**Symptom.** All nodes restarted at new IP addresses, and got their peers' former records for 15 s. Two minutes after the records were current, no node had reached another.

**Cause.** `seeds` was resolved once, when the configuration was read. A node dialled only those addresses and the metadata's, which were all old. A name without a record was dropped for the life of the process,
and if all were, even a member exited with 2, which systemd does not restart.

**Fix.** `SeedResolver` resolves the names every 3 s, and each shard follows a change. A name keeps its last address while it has no record. Unknown names stop only a node that has never started.
A sole voter waits for an unknown seed as for any other, because that node could prove its disk old.

**Test.** `AddressChangeIT.clusterFormsOnceStaleAndMissingRecordsAreCurrent`.

**Cost.** One thread, and one lookup of each name every 3 s.
