/** The production runtime: Netty event loops, worker threads and the system clock. */
@NullMarked
package io.rangeview.runtime.netty;

import org.jspecify.annotations.NullMarked;
