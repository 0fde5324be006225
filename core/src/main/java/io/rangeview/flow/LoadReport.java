package io.rangeview.flow;

import io.rangeview.codec.protobuf.ProtobufMessage;

/**
 * A shard's message on the LOAD channel.
 *
 * @param viewLagNanos how far the shard's view replicas are behind
 * @param leadershipPercent the share of the ranges whose leadership may be transferred to the shard
 */
public record LoadReport(long viewLagNanos, NodePhase phase, int leadershipPercent) implements ProtobufMessage {}
