/** Requests and responses between nodes, directly or through a relay. */
@NullMarked
package io.rangeview.transport.rpc;

import org.jspecify.annotations.NullMarked;
