/** The snapshot of a base range, and its chunks. */
@NullMarked
package io.rangeview.table.snapshot;

import org.jspecify.annotations.NullMarked;
