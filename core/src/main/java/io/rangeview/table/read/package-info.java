/** Reads of stored rows. */
@NullMarked
package io.rangeview.table.read;

import org.jspecify.annotations.NullMarked;
