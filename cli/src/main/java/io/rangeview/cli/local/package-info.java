/** A cluster of node processes on this machine's loopback addresses. */
@NullMarked
package io.rangeview.cli.local;

import org.jspecify.annotations.NullMarked;
