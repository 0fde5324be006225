/** The workload's rows, and the record of the writes that were sent and acknowledged. */
@NullMarked
package io.rangeview.bench.history;

import org.jspecify.annotations.NullMarked;
