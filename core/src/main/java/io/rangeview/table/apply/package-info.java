/** The deterministic state machine of a base range. */
@NullMarked
package io.rangeview.table.apply;

import org.jspecify.annotations.NullMarked;
