# `upgrade --finalize` succeeded while the upgraded nodes were down

**Found by** an independent model tester (operator tools).

**How it showed.** The only upgraded node had stopped. The command exited 0 with "no upgrade is in progress", after which the manual deletes the previous release.

**Cause.** The nodes of the previous release know of no later version.

**Fix.** The command reports `UPGRADING`, and `--finalize` fails, if a member is down while its own build has a later feature version than the active one. The admin API of a node of the previous release still answers `FINALIZED`, which no later code can change.

**Test.** `UpgradeCommandTest`.
