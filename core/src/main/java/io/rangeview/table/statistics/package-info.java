/** What one shard measures for status and metrics: request latency, and the busiest and largest partitions. */
@NullMarked
package io.rangeview.table.statistics;

import org.jspecify.annotations.NullMarked;
