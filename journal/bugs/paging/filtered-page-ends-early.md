# A filtered or grouped page ended after 500 ms

**Found by** an independent model tester (a new user's trial).

**How it showed.** On 400,000 rows, the Node driver's `result.rows` had 60 to 505 of about 505 groups. All pages together were right, but Cassandra fills such a page, so programs read only the first.

**Cause.** The limit was a constant, far below any driver's timeout.

**Fix.** A page that has a row starts no read after five sixths of `request_timeout`, or of 6 s for the Node driver, which waits 12 s. The time counts from the first attempt, so it includes the opening of a cut.
A page that then reads its keys again for a digest gets half of that.

**Rejected.** Always filling the page, as Cassandra does, turns a selective scan of a large table into a timeout that no page size avoids.

**Test.** `SelectClauseTest.fillsAFilteredOrGroupedPageThatCanFinishWithinItsTimeout`.
