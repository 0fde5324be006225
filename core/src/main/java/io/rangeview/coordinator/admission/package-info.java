/** Decides which requests a coordinator refuses for load. */
@NullMarked
package io.rangeview.coordinator.admission;

import org.jspecify.annotations.NullMarked;
