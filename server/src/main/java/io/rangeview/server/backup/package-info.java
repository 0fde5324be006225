/**
 * The directories and object stores that hold backups.
 *
 * <p>An empty mount point fails a backup, and the archive waits for the mount, if the cluster has used that directory,
 * under any path. It remembers its last eight locations; until the upgrade from 0.4.0 is finalized, only those of its
 * last 32 jobs. To reuse a directory that you have emptied, cancel its jobs, and add {@code --new-location} once. Omit
 * it for a node of 0.4.0, which refuses it as invalid JSON.
 */
@NullMarked
package io.rangeview.server.backup;

import org.jspecify.annotations.NullMarked;
