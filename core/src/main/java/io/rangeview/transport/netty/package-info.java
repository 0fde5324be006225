/** The production transport: TCP connections on the shards' Netty event loops. */
@NullMarked
package io.rangeview.transport.netty;

import org.jspecify.annotations.NullMarked;
