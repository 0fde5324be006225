/** Generates the nilo workload and sends it through the driver. */
@NullMarked
package io.rangeview.bench.workload;

import org.jspecify.annotations.NullMarked;
