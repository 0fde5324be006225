/** Generates random CQL from a seed, and compares what two servers answer. It uses only the stock driver. */
@NullMarked
package io.rangeview.bench.differential;

import org.jspecify.annotations.NullMarked;
