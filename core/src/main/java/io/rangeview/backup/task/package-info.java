/** What one node does for the driver of a backup or restore job. */
@NullMarked
package io.rangeview.backup.task;

import org.jspecify.annotations.NullMarked;
