/** The {@code nilo} workload and its checker, which reach any CQL server through the stock Java driver. */
@NullMarked
package io.rangeview.bench;

import org.jspecify.annotations.NullMarked;
