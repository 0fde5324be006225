/** One node's metrics in the Prometheus text format. */
@NullMarked
package io.rangeview.admin.metrics;

import org.jspecify.annotations.NullMarked;
