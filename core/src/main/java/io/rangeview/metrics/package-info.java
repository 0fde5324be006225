/** A node's counters, latencies and partition statistics. */
@NullMarked
package io.rangeview.metrics;

import org.jspecify.annotations.NullMarked;
