# `LOGIN = false` left open connections working

**Found by** a model review of the manual's caveats.

**How it showed.** A leaked credential kept its access after `ALTER ROLE ... WITH LOGIN = false`, for as long as its connection stayed open.

**Cause.** Only a login tested the flag.

**Fix.** Each statement tests it, and a connection closes when its node learns of the change, as after a drop. A new password leaves connections open, so that it can be rotated.
The flag alone is not enough: a node that is cut off from `LOGIN = false` until `LOGIN = true` never sees it. From feature version 8 on, the change therefore gives the role a new id. Connections and pending metadata commands are bound to the old one.

**Tests.** `LoginTest.disconnectsARoleThatLosesLoginButNotOneWithANewPassword`, `RoleTransitionsTest.disabledLoginStaysEndedAfterItsReversal`.
