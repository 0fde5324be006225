/** Lets the statements of one scan by token ranges find the cut that they share. */
@NullMarked
package io.rangeview.coordinator.scan;

import org.jspecify.annotations.NullMarked;
