# `rangeview changes` skipped changes after a power loss

**Found by** an independent model tester (assumptions).

**How it showed.** The output was appended to a file on ext4, which lost power 2 s after the last change. The next run exited with 0, and the file lacked all 1,000 changes.

**Cause.** The command synced its cursor file, but not its output.

**Fix.** If the output is a regular file, it is synced before each save of the cursor (`ChangeOutput`). A run also ends an incomplete last line of that file, which would otherwise absorb its first change.
Another tester (clients) showed that after a full disk. The line is not truncated, because a reader that follows the file may already have it.

**Checked elsewhere.** `export` did not sync the directory after it renamed its file, and now does. The client library stores no position itself; its manual now says to store the start position.

**Test.** `ChangeOutputTest`.

**Cost.** One more sync for each save of the cursor, at most ten a second.
