# Commands that ran as root left a node that could not start

**Found by** an independent model tester (operator tools).

**How it showed.** After `debug recover-metadata` as root, the node exited with `AccessDeniedException`. `move-node` and `clone-node` were known to do the same.

**Cause.** They replace files and open the stores for writing, also in a run that changes nothing.

**Fix.** `StoppedNode`, which all of them use, refuses any user but the owner of `identity`, and names the `runuser` command.

**Test.** `StoppedNodeTest`, which needs root.
