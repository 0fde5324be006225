/** The reference model that judges what simulated clients sent and got back. */
@NullMarked
package io.rangeview.simulation.model;

import org.jspecify.annotations.NullMarked;
