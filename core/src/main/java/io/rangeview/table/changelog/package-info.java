/** The per-range record of what each log entry changed. */
@NullMarked
package io.rangeview.table.changelog;

import org.jspecify.annotations.NullMarked;
