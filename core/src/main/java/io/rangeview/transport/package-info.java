/**
 * Messages between nodes.
 *
 * <p>Shards exchange messages on the channels of one {@code Transport}, which may drop any message. Requests and their
 * responses use {@code transport.rpc}. {@code RpcEndpoint} frames a call, and relays it around a broken link.
 * {@code RpcChannel} adds the call's id and timeout; only coordinator requests and backup tasks keep their own, because
 * each can have several answers. A metadata command is a notification, whose sender reads the outcome in its own
 * replica. Raft, feeds, transfers, chain reports and periodic notices are streams, which recover from a loss by their
 * own state.
 *
 * <p>Control messages and range checkpoints are Java records that one codec maps to Protocol Buffers
 * ({@code ProtobufMessage}), so an older node skips a new field. Metadata, traces and status are JSON. Rows, log
 * entries, the parts of a checkpoint, and what is sent for each write or read have positional codecs, which are several
 * times faster (journal/design/rpc-layer.md#encoding-the-bodies).
 */
@NullMarked
package io.rangeview.transport;

import org.jspecify.annotations.NullMarked;
