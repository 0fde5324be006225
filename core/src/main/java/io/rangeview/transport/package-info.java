/** Messages between nodes. */
@NullMarked
package io.rangeview.transport;

import org.jspecify.annotations.NullMarked;
