# `upgrade --finalize` succeeded while the upgraded nodes were down

**Found by** an independent model tester (operator tools).

**How it showed.** The only upgraded node had stopped. The command exited 0 with "no upgrade is in progress", after which the manual deletes the previous release.

**Cause.** The nodes of the previous release know of no later version.

**Fix.** The command fails if a member is down while its own build has a later feature version than the active one. `upgrade` without `--finalize` still prints what those nodes report, with the node that is down.

**Test.** `UpgradeCommandTest`.
