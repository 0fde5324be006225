# A paging state read a view without a grant on it

**Found by** an independent model tester (access).

**How it showed.** A view was renamed, and a filtered one took its name. With an old paging state, a role that had only the new view read current rows of the old one.

**Cause.** `SelectPlan` chose the former view by the table id in the state, and `Authorizer` checked the name in the statement.

**Fix.** The former view is authorized too, under its current name (`Plan.findFormerView`).

**Test.** `RoleTest.pagingStateReadsAFormerViewOnlyWithAGrantOnIt`.

**Cost.** After a swap, a role with a grant on only one of the two names cannot finish a paged read, and starts it again.
