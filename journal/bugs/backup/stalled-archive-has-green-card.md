# The backup card stayed green beside a stalled archive

**Found by** an independent model tester (status page).

**How it showed.** With an unwritable location, only the banner reported the problem. The card was green, and the job showed only its size.

**Cause.** The card's colour came from the backups alone, and the job's row did not read the archive's problem.

**Fix.** The card is amber while the archive has a problem or lags by over 60 s, and the job names the problem.

**Test.** `StatusPageBrowserTest.showsTheProblemOfAnArchiveOnTheBackupCardAndInItsJob` failed before.
