/** Whole clusters of production nodes under simulated clients and faults. */
@NullMarked
package io.rangeview.simulation.cluster;

import org.jspecify.annotations.NullMarked;
