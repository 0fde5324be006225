/** The traces that clients request for single statements. */
@NullMarked
package io.rangeview.coordinator.trace;

import org.jspecify.annotations.NullMarked;
