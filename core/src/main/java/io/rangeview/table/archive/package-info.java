/** What apply appends to the image log that a continuous backup copies. */
@NullMarked
package io.rangeview.table.archive;

import org.jspecify.annotations.NullMarked;
