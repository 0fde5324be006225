# All local users could read an existing data directory

**Found by** an independent model tester (access).

**How it showed.** On a mount point with mode 0755, the log with rows and password hashes was readable by everybody.

**Cause.** Only a directory that the node created got mode 0700, and its content relied on that.

**Fix.** A node runs with umask 077, and at each start removes the other users' permissions from its existing entries.

**Rejected.** Changing the mode of the directory itself, which can be shared or have another owner.

**Test.** `DataPermissionIT`.

**Cost.** A program that reads the files as another user of the group no longer can.
