/** The commands for a standby cluster, and for the fence of its primary. */
@NullMarked
package io.rangeview.cli.standby;

import org.jspecify.annotations.NullMarked;
