/** What entries, change log records and checkpoints hold of the logged batches of releases up to 0.3.0. */
@NullMarked
package io.rangeview.table.migration.batchstate;

import org.jspecify.annotations.NullMarked;
