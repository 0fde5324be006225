/** A clock, network and disk on which whole clusters run in one thread, determined by a seed. */
@NullMarked
package io.rangeview.simulation;

import org.jspecify.annotations.NullMarked;
