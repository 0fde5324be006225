# Later pages had their values in the wrong columns

**Found by** an independent model tester (assumptions).

**How it showed.** The Java driver 3.11.5 paged `SELECT *` across an `ALTER TABLE ADD`. In 200 of 300 rows, the depot was in the column `driver`.

**Cause.** Every page states its columns, but that driver decodes all pages by those of the first. The node took it for version 4 by its name.

**Fix.** Unless the driver is known to read each page's columns, its paging state has a hash of them, and a page with other columns is `Invalid` (`PageColumnCheck`).

**Rejected.** The flag `METADATA_CHANGED` exists only for prepared statements in protocol version 5.

**Test.** `PageColumnCheckTest`.

**Cost.** Such a read starts again. Nodes of 0.4.0 would refuse the longer state, so it needs feature version 7.
