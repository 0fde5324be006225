/** Computes the row bounds that releases up to 0.3.0 did not store, once for each replica. */
@NullMarked
package io.rangeview.table.migration.bounds;

import org.jspecify.annotations.NullMarked;
