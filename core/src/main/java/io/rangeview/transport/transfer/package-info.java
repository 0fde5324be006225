/** The chunked, flow-controlled transfer that carries base snapshots and peer copies. */
@NullMarked
package io.rangeview.transport.transfer;

import org.jspecify.annotations.NullMarked;
