/** Measures what clients see of a failover, a resize or a hot partition, on a new local cluster under checked load. */
@NullMarked
package io.rangeview.cli.drill;

import org.jspecify.annotations.NullMarked;
