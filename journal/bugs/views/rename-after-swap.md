# A paged read failed if its view was renamed after a swap

**Found by** an independent model tester (views), in the code. It was not shown on real processes.

**Cause.** A view stores only its latest former name, and the rename replaced the one under which the read had begun.

**Fix.** A read also continues in a view that has the same former name as the one that it names, which is the state after a swap and a rename. After a second rename it is still `Invalid`. A list of names would change the schema's format.

**Test.** `ViewRenameTest.pagedReadEndsInItsViewIfThatIsRenamedAfterTheSwap`.
