# `export` exited with 1 after it had published its file

**How it showed.** In a directory without read permission, such as one for uploads, the file was complete, and the command reported "permission denied".

**Cause.** A directory's sync opens it for reading, and every failure was fatal. The checkpoints of `import` and `export` and the cursor file of `changes` had the same call.

**Fix.** `Directories.trySync` tells a directory that has no sync (no read permission, EINVAL or ENOTSUP) from a sync that failed, which stays an error. `export` then warns.
Checkpoints and cursors do not: after a power loss their older content only repeats work. A node's own files still need the sync.

**Test.** `UnreadableDirectoryIT`. A file system that gives EINVAL was not tried.
