/** The rows in which releases up to 0.3.0 stored unfinished logged batches. The package {@code batchlog} has their protocol. */
@NullMarked
package io.rangeview.table.migration.batchrecord;

import org.jspecify.annotations.NullMarked;
