# A read error of a small file ended the process

**Found by** an independent model tester (disks).

**How it showed.** `EIO` on `feature-version` gave exit code 2, which systemd does not restart. `identity` and `log/sync-count` gave 1.

**Cause.** Their readers bypassed `FileErrors`, and the first is read before any `NodeInstance` exists.

**Fix.** They report a read error like every other file, and `NodeSupervisor` waits for the file before it locks the directory. A bad sector in `feature-version` sets no data aside, because that file would stay.

**Tests.** `UnreadableFileTest`, `SyncCountFileTest.reportsEioAsAReadError`, `ReadErrorCheckTest.aBadSectorInTheFeatureVersionSetsNoDataAside`.

**Cost.** A bad sector in `feature-version` needs an operator.
