/** The commands that inspect, repair and resize a cluster. */
@NullMarked
package io.rangeview.cli.operations;

import org.jspecify.annotations.NullMarked;
